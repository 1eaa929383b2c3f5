#pragma once

#include <optional>

#include "base/buffer.h"
#include "runtime/file_descriptor.h"

namespace varve {

// Hands pages of this process to TCP sockets by reference. Unlike MSG_ZEROCOPY, this also avoids
// the copy on loopback; see journal/zero-copy-sends.md. The pipe is empty between calls, so the
// sockets of one event loop share it. Thread: one event loop, on which it blocks SIGPIPE.
class SplicePipe {
 public:
  // Passes a prefix of copied followed by referenced to socket, which is non-blocking, and returns
  // the prefix's size. It is short if the socket is full or has failed, or if no pipe is available.
  // Of referenced, the pieces that do not own their pages are copied too.
  size_t splice_chains(const FileDescriptor& socket, const BufferChain& copied,
                       const BufferChain& referenced);

 private:
  // These two return false if the socket has refused bytes.
  bool pipe_pieces(const FileDescriptor& socket, std::span<const Buffer> pieces,
                   bool is_by_reference);
  bool flush_pipe(const FileDescriptor& socket);
  bool open_pipe();
  void close_pipe();

  std::optional<FileDescriptor> read_end_;
  std::optional<FileDescriptor> write_end_;
  // Of the current call.
  size_t piped_size_ = 0;
  size_t sent_size_ = 0;
};

}  // namespace varve
