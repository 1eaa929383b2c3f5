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
  const int read_number = read_end_->get_number();
  const int write_number = write_end_->get_number();
  ChainCursor copied_cursor;
  std::span<iovec> vectors = copied_cursor.advance(copied, 0);
  size_t piped_size = get_transferred_size(
      ::writev(write_number, vectors.data(), static_cast<int>(vectors.size())));
  const bool is_copy_complete = piped_size == get_total_size(copied);
  ChainCursor cursor;
  size_t sent_size = 0;
  size_t step_size = 0;
  do {
    vectors = cursor.advance(referenced, step_size);
    step_size = is_copy_complete && !vectors.empty()
                    ? get_transferred_size(::vmsplice(write_number, vectors.data(), vectors.size(),
                                                      SPLICE_F_NONBLOCK))
                    : 0;
    piped_size += step_size;
    if (piped_size == sent_size) break;
    sent_size += get_transferred_size(::splice(read_number, nullptr, socket.get_number(), nullptr,
                                               piped_size - sent_size, SPLICE_F_NONBLOCK));
  } while (sent_size == piped_size);
  // This discards the bytes that the socket has refused.
  if (sent_size < piped_size) close_pipe();
  return sent_size;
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
