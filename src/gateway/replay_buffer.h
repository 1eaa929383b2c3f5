#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "nbd/client_handshake.h"
#include "runtime/file_descriptor.h"

namespace varve::gateway {

// What a gateway knows of the last request number that the owner has applied for an attachment.
struct RequestNumberBounds {
  uint64_t last_acknowledged = 0;
  uint64_t last_sent = 0;
  bool is_violated = false;  // An owner has reported a number outside the two.
};

// Whether the gateway that last had a connection has ended its session.
enum class SessionState : uint8_t {
  open = 1,
  ended = 2,
};

// Lies between a client's socket and its NbdSession, and keeps the pending requests and the unsent
// replies in shared memory (docs/formats/gateway.md). The process may be killed at any instruction:
// a ReplayBuffer that reopens the memory finishes the replies, and gives a new session the pending
// requests again. Each request has its number in place of its cookie, the same in every process.
//
// No byte is lost or repeated, because recvmmsg and sendmmsg store their counts in that memory, and
// every other change takes effect by one store. Thread: one event loop.
class ReplayBuffer {
 public:
  // early_input has already been received from the socket.
  static Result<std::unique_ptr<ReplayBuffer>> create(const exports::ExportInfo& info,
                                                      const nbd::ExportChoice& choice,
                                                      ByteSpan early_input);
  static Result<std::unique_ptr<ReplayBuffer>> reopen(SharedDescriptor memory_file);
  ReplayBuffer(const ReplayBuffer&) = delete;
  ~ReplayBuffer();

  const SharedDescriptor& get_memory_file() const { return memory_file_; }
  exports::ExportInfo get_info() const;
  // The connection continues as a new session of the same disk.
  void replace_session(const exports::ExportInfo& info);
  nbd::ExportChoice get_choice() const;
  bool has_named_attachment() const;
  // Does not map memory_file.
  static SessionState read_session_state(const FileDescriptor& memory_file);
  void set_session_state(SessionState state);
  // The node that last served the attachment, or empty. An address above 511 bytes is not stored.
  std::string get_server_address() const;
  void set_server_address(std::string_view address);

  // False while a client that does not read its replies has too many bytes of requests pending.
  bool has_input_space() const;
  uint64_t get_pending_size() const { return pending_size_; }
  // True if the last receive ended inside a payload, or took so much that the client may be
  // blocked.
  bool may_have_more_input() const;
  // These do not block, and return false with errno, which is zero at the end of the stream.
  // Precondition of receive_input: has_input_space(), and take_input has returned zero or
  // offer_requests false.
  bool receive_input(int socket);
  bool send_output(int socket);

  // Offers start_request the next requests in place, until it declines. Returns true if take_input
  // must take the next one, and false if more input is needed.
  using RequestHandler = absl::FunctionRef<bool(const nbd::NbdRequestHeader&, ByteSpan payload)>;
  bool offer_requests(RequestHandler start_request);
  // Copies the next bytes for the session, and returns their number.
  size_t take_input(MutableByteSpan destination);
  bool has_output() const;
  // Of the next reply.
  size_t get_sent_ahead_size() const;
  // chain has whole replies, apart from bytes that are sent ahead. Precondition: !has_output().
  // After an error the connection must close.
  Status add_output(const BufferChain& chain);

  // True if an earlier process may have forwarded the request.
  bool is_replayed(uint64_t number) const { return number <= last_replayed_number_; }
  // A write that the owner has refused must not be forwarded again, since it would count as applied
  // once a later one has been.
  void record_refusal(uint64_t number, const Status& status);
  Status get_refusal(uint64_t number);
  // The caller updates them in place. Each field takes effect by one store.
  RequestNumberBounds& get_number_bounds();

  void end_usage_period();
  // Frees a small part of the memory that neither this usage period nor the previous one has used.
  // Returns false if there is none.
  bool release_unused_memory();

 private:
  struct State;
  struct Header;
  // A request whose header is parsed.
  struct Request {
    uint64_t number = 0;
    uint64_t offset = 0;  // In the input area.
    uint32_t size = 0;    // With its header.
    bool is_pending = true;
    bool is_refused = false;  // In an earlier process.
  };

  static Result<std::unique_ptr<ReplayBuffer>> map_memory(SharedDescriptor memory_file);
  ReplayBuffer(SharedDescriptor memory_file, std::byte* memory);

  State& get_state() const;
  // Returns a copy of the state, with the counts of the system calls added, for commit_state.
  State& prepare_state();
  void commit_state();
  uint64_t get_input_end() const;
  nbd::NbdRequestHeader& get_request_header(uint64_t offset) const;
  Request* find_pending_request(uint64_t number);
  uint64_t find_last_received_number() const;
  nbd::NbdRequestHeader make_numbered_header(const Request& request) const;

  // These return false if they need more input.
  bool try_parse_request();
  bool discard_oversized_payload();
  void compact_input();
  uint64_t get_used_size(size_t area_index) const;
  void mark_completed_requests();

  const SharedDescriptor memory_file_;
  Header* const header_;
  std::byte* const input_;
  std::byte* const output_;

  std::deque<Request> requests_;  // From the oldest that is pending.
  uint64_t next_number_ = 0;
  uint64_t pending_size_ = 0;
  uint64_t taken_offset_ = 0;
  uint64_t next_request_offset_ = 0;
  uint64_t replayed_end_ = 0;  // Of the input that an earlier process has received.
  uint64_t last_replayed_number_ = 0;
  uint64_t first_unmarked_number_ =
      0;  // No earlier process has marked this request or a later one.
  uint64_t discarded_size_ = 0;
  // The start of the next reply, as far as this process's session has sent it ahead.
  std::string reply_prefix_;
  // How far each area has been used in this usage period, in the previous one, and before.
  std::array<uint64_t, 2> used_sizes_{};
  std::array<uint64_t, 2> retained_sizes_{};
  std::array<uint64_t, 2> allocated_sizes_{};
};

}  // namespace varve::gateway
