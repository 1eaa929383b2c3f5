#pragma once

#include <vector>

namespace varve::gateway {

// A queue whose elements are contiguous. It starts again at the beginning of its memory whenever it
// is empty, so a short queue stays in one cache line, whereas a deque moves through its blocks.
// Every change invalidates references.
template <typename T>
class VectorQueue {
 public:
  bool empty() const { return elements_.empty(); }
  size_t size() const { return elements_.size() - begin_index_; }
  auto begin() { return elements_.begin() + static_cast<ptrdiff_t>(begin_index_); }
  auto end() { return elements_.end(); }
  T& operator[](size_t index) { return elements_[begin_index_ + index]; }
  T& front() { return elements_[begin_index_]; }
  const T& front() const { return elements_[begin_index_]; }
  T& back() { return elements_.back(); }

  void push_back(const T& element) { elements_.push_back(element); }
  void pop_front() {
    if (++begin_index_ < size()) return;
    elements_.erase(elements_.begin(), begin());
    begin_index_ = 0;
  }
  // Keeps the order of the others. Its cost is that of the elements that precede position.
  void erase(typename std::vector<T>::iterator position) {
    std::move_backward(begin(), position, position + 1);
    pop_front();
  }
  template <typename Predicate>
  void erase_if(Predicate predicate) {
    elements_.erase(elements_.begin(), begin());
    begin_index_ = 0;
    std::erase_if(elements_, predicate);
  }

 private:
  std::vector<T> elements_;  // Empty if the queue is.
  size_t begin_index_ = 0;
};

}  // namespace varve::gateway
