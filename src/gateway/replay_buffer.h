#pragma once

#include "gateway/request_forwarder.h"
#include "gateway/vector_queue.h"
#include "nbd/client_handshake.h"
#include "runtime/file_descriptor.h"

namespace varve::gateway {

// Whether the gateway that last had a connection has ended its session.
enum class SessionState : uint8_t {
  open = 1,
  ended = 2,
};

// Keeps a client's pending requests and unsent replies in shared memory (docs/formats/gateway.md).
// The process may be killed at any instruction: a ReplayBuffer that reopens the memory finishes the
// replies, and yields the pending requests again. A request's number is its position in the
// client's stream, and so the same in every process.
//
// No byte is lost or repeated, because recvmmsg and sendmmsg store their counts in that memory, and
// every other change takes effect by one store. Thread: one event loop.
class ReplayBuffer {
 public:
  enum class Lifetime { until_closed, until_process_ends };

  // early_input has already been received from the socket. Only a buffer that lasts until it is
  // closed has a memory file.
  static Result<std::unique_ptr<ReplayBuffer>> create(const exports::ExportInfo& info,
                                                      const nbd::ExportChoice& choice,
                                                      ByteSpan early_input,
                                                      Lifetime lifetime = Lifetime::until_closed);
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
  // The node that last served the attachment, or empty.
  std::string get_server_address() const;
  void set_server_address(std::string_view address);

  // False while the pending requests take so many bytes that no input may follow.
  bool has_input_space() const;
  // True if the last receive ended inside a payload, or took so much that the client may be
  // blocked.
  bool may_have_more_input() const;
  // These do not block, and return false with errno, which is zero at the end of the stream.
  // Precondition of receive_input: every request that has wholly arrived is taken.
  bool receive_input(int socket);
  bool send_output(int socket);
  // The same for a caller that moves the bytes itself, at most 256 KiB of input at a time.
  void append_input(ByteSpan bytes);
  void skip_output(size_t size);
  // These count from the start of this object.
  uint64_t get_received_size() const { return received_size_; }
  uint64_t get_sent_size() const { return sent_size_; }

  // Returns the header of the first request that is not taken, once that header has arrived.
  std::optional<nbd::NbdRequestHeader> peek_request();
  // These three are about the request that peek_request has returned.
  bool is_request_whole() const { return next_request_offset_ <= input_end_; }
  // The error with which an owner refused it, if a gateway of cluster version 2 has recorded one.
  Status get_earlier_refusal();
  // Returns its number. Precondition: is_request_whole().
  uint64_t take_request();

  // These need the number of a taken request without a reply. The results are valid until the next
  // input is received, or the usage period ends.
  const nbd::NbdRequestHeader& get_header(uint64_t number);
  ByteSpan get_payload(uint64_t number);
  // True if an earlier process may have forwarded the request.
  bool is_replayed(uint64_t number) const { return number <= last_replayed_number_; }

  // Opens a reply, which is no output yet, and returns the space for the data that follows header.
  // Precondition: no reply is open, and this one and the unsent output take at most 64 MiB.
  MutableByteSpan begin_reply(ByteSpan header, size_t data_size);
  // Turns the open reply into output, and at the same instant completes request number.
  void finish_reply(uint64_t number);
  void cancel_reply() { open_reply_end_ = 0; }
  bool has_open_reply() const { return open_reply_end_ != 0; }
  // For output that replies to no request. Precondition: no request has been taken.
  void append_output(ByteSpan bytes);
  // byte is the next one of the next reply, which may be open.
  void append_byte_ahead(std::byte byte);
  // How many bytes of the next reply are already output.
  size_t get_sent_ahead_size() const;
  ByteSpan get_unsent_output() const {
    return {output_ + output_end_ - unsent_size_, unsent_size_};
  }

  // The caller updates them in place. Each field takes effect by one store.
  RequestNumberBounds& get_number_bounds();

  void end_usage_period();
  uint64_t get_allocated_size() const { return allocated_sizes_[0] + allocated_sizes_[1]; }
  // Frees a small part of the memory that neither this usage period nor the previous one has used,
  // beyond the first retained_size bytes of each area. Returns false if there is none.
  bool release_unused_memory(uint64_t retained_size = 0);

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
  nbd::NbdRequestHeader& get_request_header(uint64_t offset) const;
  Request& get_pending_request(uint64_t number);
  uint64_t find_last_received_number() const;

  // These return false if they need more input.
  bool try_parse_request();
  bool discard_oversized_payload();
  State& prepare_input();
  void record_input(size_t size);
  void compact_input();
  void compact_output(size_t reply_size);
  uint64_t get_used_size(size_t area_index) const;
  void mark_completed_requests();

  Header* const header_;
  std::byte* const input_;
  std::byte* const output_;

  // The valid state has the same ranges, once the counts of the system calls are added.
  uint64_t input_end_ = 0;
  uint64_t output_end_ = 0;
  uint64_t unsent_size_ = 0;
  uint64_t open_reply_end_ = 0;  // Zero if no reply is open.
  uint64_t received_size_ = 0;
  uint64_t sent_size_ = 0;
  uint32_t last_receive_size_ = 0;
  bool has_untaken_request_ = false;  // The last element of requests_.
  VectorQueue<Request> requests_;     // From the oldest that is pending.
  uint64_t next_number_ = 0;
  uint64_t pending_size_ = 0;
  uint64_t next_request_offset_ = 0;
  uint64_t replayed_end_ = 0;  // Of the input that an earlier process has received.
  uint64_t last_replayed_number_ = 0;
  uint64_t first_unmarked_number_ =
      0;  // No earlier process has marked this request or a later one.
  uint64_t discarded_size_ = 0;
  // How far each area has been used in this usage period, in the previous one, and before.
  std::array<uint64_t, 2> used_sizes_{};
  std::array<uint64_t, 2> retained_sizes_{};
  std::array<uint64_t, 2> allocated_sizes_{};
  const SharedDescriptor memory_file_;  // It may be null.
};

}  // namespace varve::gateway
