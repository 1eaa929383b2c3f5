#pragma once

#include <unistd.h>

#include <memory>
#include <utility>

namespace varve {

// Closes a descriptor when it is destroyed.
class FileDescriptor {
 public:
  explicit FileDescriptor(int number) : number_(number) {}
  FileDescriptor(const FileDescriptor&) = delete;
  ~FileDescriptor() {
    if (is_valid()) ::close(number_);
  }

  int get_number() const { return number_; }
  bool is_valid() const { return number_ >= 0; }
  // The caller closes the result.
  int release_number() { return std::exchange(number_, -1); }

 private:
  int number_;
};

// Each queued operation holds a reference, so the number cannot be reused before the kernel has
// resolved it.
using SharedDescriptor = std::shared_ptr<FileDescriptor>;

inline SharedDescriptor adopt_descriptor(int number) {
  return std::make_shared<FileDescriptor>(number);
}

}  // namespace varve
