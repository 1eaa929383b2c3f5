#include "gateway/replay_buffer.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "exports/attachment_name.h"
#include "gateway/stored_address.h"
#include "runtime/uring_queue.h"

namespace varve::gateway {
namespace {

constexpr uint32_t format_version = 1;
constexpr size_t request_header_size = sizeof(nbd::NbdRequestHeader);
// A front end stops reading before this, unless it ignores the requests.
constexpr uint64_t max_pending_size = 192 * mebibyte;
constexpr uint64_t max_receive_size = 256 * kibibyte;
// The input is compacted when it extends this many times as far as its pending bytes need.
constexpr uint64_t compaction_ratio = 4;
// Only the pages in use take memory.
constexpr uint64_t header_capacity = 64 * kibibyte;
constexpr uint64_t input_capacity = (compaction_ratio + 2) * max_pending_size;
constexpr uint64_t output_capacity = 6 * uint64_t{max_payload_size};
constexpr uint64_t memory_size = header_capacity + input_capacity + output_capacity;

// The first byte of a stored request is that of its magic number while it is pending, one of these,
// or the NBD error with which it was refused under a gateway of cluster version 2.
constexpr std::byte pending_mark{nbd::nbd_request_magic >> 24};
constexpr std::byte completed_mark{0xfe};
constexpr std::byte gap_mark{0xff};  // No request; the cookie is the number of the next one.

Status make_memory_error() {
  return make_error(StatusCode::kUnavailable, "cannot create shared memory for a connection: {}",
                    format_errno(errno));
}

}  // namespace

struct ReplayBuffer::State {
  uint64_t first_number = 1;  // Of the request at input_begin.
  uint64_t input_begin = 0;
  uint64_t input_end = 0;     // Without receive.msg_len.
  uint64_t output_begin = 0;  // Without send.msg_len.
  uint64_t output_end = 0;
  // The offsets of this many requests follow the output. They are complete, but may be unmarked.
  uint32_t completed_count = 0;
  uint16_t sent_ahead_size = 0;  // Of the reply that follows the output.
  uint16_t is_discarding = 0;
  mmsghdr receive{};
  mmsghdr send{};
};

struct ReplayBuffer::Header {
  uint32_t version = format_version;
  uint32_t state_index = 0;
  std::array<State, 2> states;
  DiskId disk_id{};
  SessionId session_id{};
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool allows_multiple_connections = false;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  std::array<char, nbd::nbd_max_string_size + 1> canonical_name{};
  RequestNumberBounds number_bounds;
  // Only requests below it can have a mark; other bytes are a client's unchecked input.
  uint64_t first_unparsed_number = 0;
  StoredAddress server_address = {};
  uint64_t resumption_secret = 0;
  SessionState session_state = SessionState::open;
  AttachmentId joined_attachment_id{};  // Zero from cluster version 2, which has no joins.
  bool has_named_attachment = false;
  bool has_bitmap_context = false;
};

Result<std::unique_ptr<ReplayBuffer>> ReplayBuffer::create(const exports::ExportInfo& info,
                                                           const nbd::ExportChoice& choice,
                                                           ByteSpan early_input,
                                                           Lifetime lifetime) {
  SharedDescriptor file;
  if (lifetime == Lifetime::until_closed) {
    file = adopt_descriptor(::memfd_create("varve-replay-buffer", MFD_CLOEXEC));
    if (!file->is_valid() || ::ftruncate(file->get_number(), memory_size) != 0)
      return make_memory_error();
  }
  VARVE_ASSIGN_OR_RETURN(std::unique_ptr<ReplayBuffer> buffer, map_memory(std::move(file)));
  Header& header = *buffer->header_ = {
      .disk_id = info.disk_id,
      .session_id = info.session_id,
      .size_bytes = info.size_bytes,
      .is_read_only = info.is_read_only,
      .allows_multiple_connections = info.allows_multiple_connections,
      .has_structured_replies = choice.has_structured_replies,
      .has_allocation_context = choice.has_allocation_context,
      .resumption_secret = info.resumption_secret,
      .joined_attachment_id = info.attachment_id,
      .has_named_attachment = exports::AttachmentName::has_attachment(choice.export_name),
      .has_bitmap_context = choice.has_bitmap_context};
  info.canonical_name.copy(header.canonical_name.data(), nbd::nbd_max_string_size);
  copy_bytes(early_input, buffer->input_);
  buffer->input_end_ = buffer->get_state().input_end = early_input.size();
  header.first_unparsed_number = buffer->next_number_ = buffer->get_state().first_number;
  return buffer;
}

Result<std::unique_ptr<ReplayBuffer>> ReplayBuffer::reopen(SharedDescriptor memory_file) {
  VARVE_ASSIGN_OR_RETURN(std::unique_ptr<ReplayBuffer> buffer, map_memory(std::move(memory_file)));
  if (const uint32_t version = buffer->header_->version; version != format_version) {
    return make_error(StatusCode::kFailedPrecondition,
                      "its state has version={}, expected_version={}", version, format_version);
  }
  const State& state = buffer->get_state();
  if (state.is_discarding != 0)
    return absl::FailedPreconditionError("it was sending an oversized payload");
  buffer->mark_completed_requests();
  buffer->next_number_ = state.first_number;
  buffer->first_unmarked_number_ = buffer->header_->first_unparsed_number;
  buffer->next_request_offset_ = state.input_begin;
  buffer->replayed_end_ = buffer->input_end_ = state.input_end + state.receive.msg_len;
  buffer->output_end_ = state.output_end;
  buffer->unsent_size_ = state.output_end - state.output_begin - state.send.msg_len;
  buffer->header_->number_bounds.last_sent = buffer->find_last_received_number();
  // The pages of each area are a prefix of it. Releasing its whole capacity takes 5,000 steps.
  struct stat attributes{};
  ::fstat(buffer->memory_file_->get_number(), &attributes);
  const uint64_t file_bytes = align_up(uint64_t{512} * attributes.st_blocks, header_capacity);
  buffer->allocated_sizes_ = {std::min(file_bytes, input_capacity),
                              std::min(file_bytes, output_capacity)};
  return buffer;
}

Result<std::unique_ptr<ReplayBuffer>> ReplayBuffer::map_memory(SharedDescriptor memory_file) {
  const int flags = MAP_SHARED | (memory_file != nullptr ? 0 : MAP_ANONYMOUS | MAP_NORESERVE);
  void* memory = ::mmap(nullptr, memory_size, PROT_READ | PROT_WRITE, flags,
                        memory_file != nullptr ? memory_file->get_number() : -1, 0);
  if (memory == MAP_FAILED) return make_memory_error();
  ::madvise(memory, memory_size, MADV_DONTDUMP);  // A core dump would allocate every page.
  return std::unique_ptr<ReplayBuffer>(
      new ReplayBuffer(std::move(memory_file), static_cast<std::byte*>(memory)));
}

ReplayBuffer::ReplayBuffer(SharedDescriptor memory_file, std::byte* memory)
    : header_(reinterpret_cast<Header*>(memory)),
      input_(memory + header_capacity),
      output_(input_ + input_capacity),
      memory_file_(std::move(memory_file)) {}

ReplayBuffer::~ReplayBuffer() { ::munmap(header_, memory_size); }

exports::ExportInfo ReplayBuffer::get_info() const {
  const AttachmentId joined_id = header_->joined_attachment_id;
  return {.disk_id = header_->disk_id,
          .attachment_id = joined_id != AttachmentId{}
                               ? joined_id
                               : AttachmentId{get_value(header_->session_id)},
          .session_id = header_->session_id,
          .size_bytes = header_->size_bytes,
          .is_read_only = header_->is_read_only,
          .allows_multiple_connections = header_->allows_multiple_connections,
          .canonical_name = header_->canonical_name.data(),
          .resumption_secret = header_->resumption_secret};
}

SessionState ReplayBuffer::read_session_state(const FileDescriptor& memory_file) {
  SessionState state{};
  const ssize_t size =
      ::pread(memory_file.get_number(), &state, sizeof(state), offsetof(Header, session_state));
  return size == sizeof(state) ? state : SessionState::ended;
}

void ReplayBuffer::set_session_state(SessionState state) { header_->session_state = state; }

nbd::ExportChoice ReplayBuffer::get_choice() const {
  return {.export_name = header_->canonical_name.data(),
          .has_structured_replies = header_->has_structured_replies,
          .has_allocation_context = header_->has_allocation_context,
          .has_bitmap_context = header_->has_bitmap_context};
}

bool ReplayBuffer::has_named_attachment() const { return header_->has_named_attachment; }

std::string ReplayBuffer::get_server_address() const { return header_->server_address.load(); }

void ReplayBuffer::set_server_address(std::string_view address) {
  header_->server_address.store(address);
}

ReplayBuffer::State& ReplayBuffer::get_state() const {
  return header_->states[header_->state_index];
}

ReplayBuffer::State& ReplayBuffer::prepare_state() {
  const State& valid_state = get_state();
  State& state = header_->states[header_->state_index ^ 1];
  state.first_number = valid_state.first_number;
  state.input_begin = valid_state.input_begin;
  state.input_end = input_end_;
  state.output_begin = output_end_ - unsent_size_;
  state.output_end = output_end_;
  state.completed_count = 0;
  state.sent_ahead_size = valid_state.sent_ahead_size;
  state.is_discarding = valid_state.is_discarding;
  state.receive.msg_len = state.send.msg_len = 0;
  return state;
}

// Another process reads the memory only after this one has ended, so only the compiler could
// reorder.
void ReplayBuffer::commit_state() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  header_->state_index ^= 1;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

nbd::NbdRequestHeader& ReplayBuffer::get_request_header(uint64_t offset) const {
  return *reinterpret_cast<nbd::NbdRequestHeader*>(input_ + offset);
}

ReplayBuffer::Request& ReplayBuffer::get_pending_request(uint64_t number) {
  const auto request = std::ranges::lower_bound(requests_, number, {}, &Request::number);
  VARVE_CHECK(request != requests_.end() && request->number == number && request->is_pending,
              "request number={} is not pending", number);
  return *request;
}

uint64_t ReplayBuffer::find_last_received_number() const {
  uint64_t next_number = get_state().first_number;
  for (uint64_t offset = get_state().input_begin; offset + request_header_size <= input_end_;) {
    const nbd::NbdRequestHeader& header = get_request_header(offset);
    next_number = input_[offset] == gap_mark ? std::max<uint64_t>(header.cookie, next_number)
                                             : next_number + 1;
    offset += request_header_size + get_payload_size(header);
  }
  return next_number - 1;
}

// A kill between the stores leaves the former session id, for which the next gateway joins again.
void ReplayBuffer::replace_session(const exports::ExportInfo& info) {
  header_->number_bounds.last_acknowledged = 0;
  header_->joined_attachment_id = info.attachment_id;
  header_->resumption_secret = info.resumption_secret;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  header_->session_id = info.session_id;
}

RequestNumberBounds& ReplayBuffer::get_number_bounds() { return header_->number_bounds; }

bool ReplayBuffer::has_input_space() const { return pending_size_ < max_pending_size; }

bool ReplayBuffer::may_have_more_input() const {
  return !is_request_whole() || last_receive_size_ >= max_receive_size / 4;
}

// Returns the valid state, whose count of received bytes is zero.
ReplayBuffer::State& ReplayBuffer::prepare_input() {
  replayed_end_ = 0;
  if (input_end_ > compaction_ratio * (pending_size_ + request_header_size)) {
    compact_input();
  } else if (get_state().receive.msg_len > 0) {
    prepare_state();
    commit_state();
  }
  return get_state();
}

void ReplayBuffer::record_input(size_t size) {
  last_receive_size_ = size;
  input_end_ += size;
  received_size_ += size;
  used_sizes_[0] = std::max(used_sizes_[0], input_end_);
}

bool ReplayBuffer::receive_input(int socket) {
  State& state = prepare_input();
  iovec vector{input_ + input_end_, max_receive_size};
  errno = ENOBUFS;
  if (input_end_ + max_receive_size > input_capacity) return false;
  state.receive.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
  if (::recvmmsg(socket, &state.receive, 1, MSG_DONTWAIT, nullptr) < 0) return false;
  record_input(state.receive.msg_len);
  errno = 0;
  return state.receive.msg_len > 0;
}

void ReplayBuffer::append_input(ByteSpan bytes) {
  State& state = prepare_input();
  VARVE_CHECK(input_end_ + bytes.size() <= input_capacity, "input_end={} size={}", input_end_,
              bytes.size());
  copy_bytes(bytes, input_ + input_end_);
  record_input(state.receive.msg_len = bytes.size());
}

// The copy overlaps nothing that the committed state refers to. If that rules out the start of the
// area, it goes to the end, and the next call moves it to the start.
void ReplayBuffer::compact_input() {
  replayed_end_ = 0;
  requests_.erase_if([](const Request& request) { return !request.is_pending; });
  State& state = prepare_state();
  const uint64_t max_size = pending_size_ + (requests_.size() + 1) * request_header_size;
  const uint64_t old_end = state.input_end;
  uint64_t end = state.input_begin = max_size <= state.input_begin ? 0 : old_end;
  uint64_t number = state.first_number =
      requests_.empty() ? next_number_ : requests_.front().number;
  const auto append_request = [&](uint64_t request_number, uint64_t offset, uint64_t size) {
    if (request_number != number) {
      get_request_header(end) = {.cookie = request_number};
      input_[end] = gap_mark;
      end += request_header_size;
    }
    number = request_number + 1;
    const ByteSpan bytes(input_ + offset, std::min(size, old_end - offset));
    copy_bytes(bytes, input_ + end);
    return std::exchange(end, end + bytes.size());
  };
  for (Request& request : requests_)
    request.offset = append_request(request.number, request.offset, request.size);
  if (next_request_offset_ > old_end) {
    next_request_offset_ += end - old_end;
  } else {
    next_request_offset_ = append_request(next_number_, next_request_offset_, request_header_size);
  }
  input_end_ = state.input_end = end;
  commit_state();
}

std::optional<nbd::NbdRequestHeader> ReplayBuffer::peek_request() {
  while (!has_untaken_request_) {
    if (!try_parse_request()) return std::nullopt;
  }
  nbd::NbdRequestHeader header = get_request_header(requests_.back().offset);
  if (requests_.back().is_refused) header.magic = nbd::nbd_request_magic;
  return header;
}

Status ReplayBuffer::get_earlier_refusal() {
  const Request& request = requests_.back();
  if (!request.is_refused) return {};
  return nbd::decode_nbd_error(static_cast<uint32_t>(input_[request.offset]),
                               "the write was refused before the gateway restarted");
}

uint64_t ReplayBuffer::take_request() {
  has_untaken_request_ = false;
  return requests_.back().number;
}

const nbd::NbdRequestHeader& ReplayBuffer::get_header(uint64_t number) {
  return get_request_header(get_pending_request(number).offset);
}

ByteSpan ReplayBuffer::get_payload(uint64_t number) {
  const Request& request = get_pending_request(number);
  return ByteSpan(input_ + request.offset, request.size).subspan(request_header_size);
}

bool ReplayBuffer::try_parse_request() {
  const uint64_t offset = next_request_offset_;
  if (input_end_ - offset < request_header_size) return false;
  nbd::NbdRequestHeader& header = get_request_header(offset);
  const bool is_replayed = offset + request_header_size <= replayed_end_;
  const bool is_marked = is_replayed && input_[offset] != pending_mark &&
                         (header.magic ^ nbd::nbd_request_magic) << 8 == 0 &&
                         next_number_ < first_unmarked_number_ &&
                         (input_[offset] != gap_mark || header.cookie <= first_unmarked_number_);
  // The front end closes the connection at a wrong magic number, which must never pass for a mark.
  const bool is_valid = is_marked || header.magic == nbd::nbd_request_magic;
  if (!is_valid) header.magic = 0;
  if (is_valid && get_payload_size(header) > max_payload_size && !discard_oversized_payload())
    return false;
  const uint32_t size = request_header_size + (is_valid ? get_payload_size(header) : 0);
  next_request_offset_ += size;
  if (is_marked && input_[offset] >= completed_mark && next_request_offset_ <= replayed_end_) {
    next_number_ = input_[offset] == gap_mark ? std::max<uint64_t>(header.cookie, next_number_)
                                              : next_number_ + 1;
    return true;
  }
  if (is_replayed) last_replayed_number_ = next_number_;
  requests_.push_back(
      {.number = next_number_++, .offset = offset, .size = size, .is_refused = is_marked});
  has_untaken_request_ = true;
  pending_size_ += size;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (!is_replayed || next_number_ > first_unmarked_number_)
    header_->first_unparsed_number = next_number_;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return true;
}

// Once the payload is gone, the write becomes a read of its length, which gets the same error.
bool ReplayBuffer::discard_oversized_payload() {
  prepare_state().is_discarding = 1;
  commit_state();
  nbd::NbdRequestHeader& header = get_request_header(next_request_offset_);
  const uint64_t payload_offset = next_request_offset_ + request_header_size;
  State& state = prepare_state();
  const uint64_t size = std::min(state.input_end - payload_offset, header.length - discarded_size_);
  input_end_ = state.input_end -= size;
  std::memmove(input_ + payload_offset, input_ + payload_offset + size,
               state.input_end - payload_offset);
  discarded_size_ += size;
  if (discarded_size_ == header.length) {
    header.command = get_value(nbd::NbdCommand::read);
    discarded_size_ = state.is_discarding = 0;
  }
  commit_state();
  return state.is_discarding == 0;
}

size_t ReplayBuffer::get_sent_ahead_size() const { return get_state().sent_ahead_size; }

// The copy overlaps nothing that the valid state refers to.
void ReplayBuffer::compact_output(size_t reply_size) {
  const uint64_t begin = output_end_ - unsent_size_;
  const bool is_worthwhile =
      begin >= compaction_ratio * unsent_size_ || output_end_ + reply_size > output_capacity / 2;
  if (begin == 0 || begin < unsent_size_ || !is_worthwhile) return;
  copy_bytes(get_unsent_output(), output_);
  output_end_ = unsent_size_;
  prepare_state();
  commit_state();
}

MutableByteSpan ReplayBuffer::begin_reply(ByteSpan header, size_t data_size) {
  header = header.subspan(get_sent_ahead_size());
  compact_output(header.size() + data_size);
  open_reply_end_ = output_end_ + header.size() + data_size;
  const uint64_t used_size = open_reply_end_ + sizeof(Request::offset);
  VARVE_CHECK(used_size <= output_capacity, "the replies have size={}", used_size);
  used_sizes_[1] = std::max(used_sizes_[1], used_size);
  return {copy_bytes(header, output_ + output_end_), data_size};
}

void ReplayBuffer::finish_reply(uint64_t number) {
  Request& request = get_pending_request(number);
  request.is_pending = false;
  pending_size_ -= request.size;
  unsent_size_ += open_reply_end_ - output_end_;
  output_end_ = std::exchange(open_reply_end_, 0);
  State& state = prepare_state();
  state.sent_ahead_size = 0;
  // The oldest request needs no mark, since it leaves the valid range.
  if (&request != &requests_.front()) {
    copy_bytes(get_object_bytes(request.offset), output_ + output_end_);
    state.completed_count = 1;
  }
  for (; !requests_.empty() && !requests_.front().is_pending; requests_.pop_front()) {
    state.first_number = requests_.front().number + 1;
    state.input_begin = requests_.front().offset + requests_.front().size;
  }
  commit_state();
  if (state.completed_count > 0) mark_completed_requests();
}

// Afterwards the next reply can overwrite the offsets.
void ReplayBuffer::mark_completed_requests() {
  State& state = get_state();
  ByteReader offsets({output_ + state.output_end, state.completed_count * sizeof(uint64_t)});
  while (offsets.get_remaining_size() > 0) input_[offsets.read<uint64_t>()] = completed_mark;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  state.completed_count = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void ReplayBuffer::append_output(ByteSpan bytes) {
  copy_bytes(bytes, output_ + output_end_);
  output_end_ += bytes.size();
  unsent_size_ += bytes.size();
  used_sizes_[1] = std::max(used_sizes_[1], output_end_);
  prepare_state();
  commit_state();
}

void ReplayBuffer::append_byte_ahead(std::byte byte) {
  output_[output_end_++] = byte;
  ++unsent_size_;
  ++prepare_state().sent_ahead_size;
  commit_state();
}

bool ReplayBuffer::send_output(int socket) {
  if (get_state().send.msg_len > 0) {
    prepare_state();
    commit_state();
  }
  State& state = get_state();
  iovec vector{output_ + state.output_begin, unsent_size_};
  state.send.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
  if (::sendmmsg(socket, &state.send, 1, MSG_DONTWAIT | MSG_NOSIGNAL) <= 0) return false;
  unsent_size_ -= state.send.msg_len;
  sent_size_ += state.send.msg_len;
  return true;
}

void ReplayBuffer::skip_output(size_t size) {
  get_state().send.msg_len += size;
  unsent_size_ -= size;
  sent_size_ += size;
}

uint64_t ReplayBuffer::get_used_size(size_t area_index) const {
  const std::array current_sizes{input_end_,
                                 std::max(unsent_size_ > 0 ? output_end_ : 0, open_reply_end_)};
  return align_up(std::max(used_sizes_[area_index], current_sizes[area_index]), header_capacity);
}

void ReplayBuffer::end_usage_period() {
  if (pending_size_ == 0 && next_request_offset_ == input_end_) compact_input();
  for (size_t index = 0; index < used_sizes_.size(); ++index) {
    retained_sizes_[index] = get_used_size(index);
    allocated_sizes_[index] = std::max(allocated_sizes_[index], retained_sizes_[index]);
    used_sizes_[index] = 0;
  }
}

bool ReplayBuffer::release_unused_memory(uint64_t retained_size) {
  constexpr uint64_t max_released_size = 256 * kibibyte;
  const std::array areas{input_, output_};
  for (size_t index = 0; index < areas.size(); ++index) {
    const uint64_t end = allocated_sizes_[index];
    const uint64_t begin = std::max({retained_size, retained_sizes_[index], get_used_size(index),
                                     subtract_saturating(end, max_released_size)});
    if (begin >= end) continue;
    ::madvise(areas[index] + begin, end - begin, MADV_REMOVE);
    allocated_sizes_[index] = begin;
    return true;
  }
  return false;
}

}  // namespace varve::gateway
