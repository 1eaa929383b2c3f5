#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <string>

namespace varve::gateway {

// The node that last served a session, in memory that the next gateway process reads as a hint. It
// is whole or empty, wherever this process is killed. An address above 511 bytes is not stored.
class StoredAddress {
 public:
  std::string load() const { return {text_.data(), ::strnlen(text_.data(), text_.size())}; }
  void store(std::string_view address) {
    text_[0] = 0;
    if (address.empty() || address.size() >= text_.size()) return;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    address.copy(&text_[1], address.size(), 1);
    text_[address.size()] = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    text_[0] = address[0];
  }

 private:
  std::array<char, 512> text_{};
};

}  // namespace varve::gateway
