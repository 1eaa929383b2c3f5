#pragma once

#include <algorithm>

#include "runtime/socket.h"

namespace varve {

// Delivers input in pieces of at most piece_size bytes, then the end of the stream. Discards
// output. No operation suspends.
class InputSocket final : public Socket {
 public:
  InputSocket(ByteSpan input, size_t piece_size) : input_(input), piece_size_(piece_size) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    const size_t size = std::min({input_.size(), destination.size(), piece_size_});
    std::ranges::copy(input_.first(size), destination.data());
    input_ = input_.subspan(size);
    co_return size;
  }
  Task<Status> send(BufferChain /*chain*/) override { co_return Status(); }
  Task<Status> confirm_peer() override { co_return Status(); }
  void shutdown() override { input_ = {}; }
  Task<> shutdown_output() override { co_return; }
  void move_to(Runtime& /*runtime*/) override {}
  std::string get_peer_address() const override { return "fuzzer"; }

 private:
  ByteSpan input_;
  size_t piece_size_;
};

}  // namespace varve
