#include "runtime/splice_pipe.h"

#include <fcntl.h>

#include <array>
#include <csignal>

#include "base/units.h"
#include "runtime/chain_cursor.h"

namespace varve {
namespace {

// The default of fs.pipe-max-size. A pipe that is refused this size only takes more steps.
constexpr int pipe_capacity = mebibyte;

size_t get_transferred_size(ssize_t result) { return std::max<ssize_t>(result, 0); }

}  // namespace

size_t SplicePipe::splice_chains(const FileDescriptor& socket, const BufferChain& copied,
                                 const BufferChain& referenced) {
  if (!read_end_ && !open_pipe()) return 0;
  piped_size_ = sent_size_ = 0;
  bool is_flowing = pipe_pieces(socket, copied, false);
  for (auto first = referenced.begin(); is_flowing && first != referenced.end();) {
    const bool owns_pages = first->owns_pages();
    const auto last = std::find_if(first, referenced.end(), [&](const Buffer& piece) {
      return piece.owns_pages() != owns_pages;
    });
    is_flowing = pipe_pieces(socket, {first, last}, owns_pages);
    first = last;
  }
  // Closing discards the bytes that the socket has refused.
  if (!is_flowing || !flush_pipe(socket)) close_pipe();
  return sent_size_;
}

bool SplicePipe::pipe_pieces(const FileDescriptor& socket, std::span<const Buffer> pieces,
                             bool is_by_reference) {
  const int number = write_end_->get_number();
  ChainCursor cursor;
  for (std::span<iovec> vectors = cursor.advance(pieces, 0); !vectors.empty();) {
    const size_t size = get_transferred_size(
        is_by_reference ? ::vmsplice(number, vectors.data(), vectors.size(), SPLICE_F_NONBLOCK)
                        : ::writev(number, vectors.data(), static_cast<int>(vectors.size())));
    if (size == 0 && piped_size_ == sent_size_) return false;
    piped_size_ += size;
    vectors = cursor.advance(pieces, size);
    if (!vectors.empty() && !flush_pipe(socket)) return false;
  }
  return true;
}

bool SplicePipe::flush_pipe(const FileDescriptor& socket) {
  if (sent_size_ == piped_size_) return true;
  sent_size_ +=
      get_transferred_size(::splice(read_end_->get_number(), nullptr, socket.get_number(), nullptr,
                                    piped_size_ - sent_size_, SPLICE_F_NONBLOCK));
  return sent_size_ == piped_size_;
}

bool SplicePipe::open_pipe() {
  // splice has no MSG_NOSIGNAL.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::array<int, 2> numbers{};
  if (::pipe2(numbers.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
  read_end_.emplace(numbers[0]);
  write_end_.emplace(numbers[1]);
  ::fcntl(numbers[1], F_SETPIPE_SZ, pipe_capacity);
  return true;
}

void SplicePipe::close_pipe() {
  read_end_.reset();
  write_end_.reset();
}

}  // namespace varve
