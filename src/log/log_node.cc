#include "log/log_node.h"

#include "base/safety_rule.h"
#include "log/log_scan.h"

namespace varve::log {
namespace {

constexpr uint64_t min_capacity_bytes = 256 * kibibyte;

void send_outcome(rpc::RpcServer::Responder& responder, AppendOutcome outcome,
                  meta::SealToken token) {
  std::array<std::byte, sizeof(outcome) + sizeof(token)> bytes{};
  copy_bytes(get_object_bytes(token), copy_bytes(get_object_bytes(outcome), bytes.data()));
  responder.send_response(ByteSpan(bytes));
}

Task<Result<BufferChain>> refuse_request(Status error) { co_return error; }

Status verify_received_batch(ByteSpan batch, StreamId stream_id, PayloadCheck payload_check) {
  VARVE_ASSIGN_OR_RETURN(const BatchHeader header, verify_batch(batch, payload_check));
  if (header.stream_id == stream_id && header.get_batch_size() == batch.size()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "batch of stream_id={} size={} is in a request for stream_id={} size={}",
                    header.stream_id, header.get_batch_size(), stream_id, batch.size());
}

struct AppendRequest {
  AppendHeader header;
  absl::InlinedVector<ByteSpan, 4> batch_pieces;  // Empty in a heartbeat.
};

// Only a writer in this process passes a batch in several buffers, and it has just encoded them.
Result<AppendRequest> parse_append(const rpc::DirectRequest& request) {
  const ByteSpan first = request.body.empty() ? ByteSpan() : request.body.front();
  ByteReader reader(first);
  AppendRequest append{.header = reader.read<AppendHeader>()};
  if (!reader.is_valid() || append.header.version != append_protocol_version) {
    return make_error(StatusCode::kInvalidArgument,
                      "append request of size={} is truncated or has unsupported version={}",
                      first.size(), append.header.version);
  }
  if (reader.get_remaining_size() > 0) {
    VARVE_RETURN_IF_ERROR(verify_received_batch(
        append.batch_pieces.emplace_back(first.subspan(sizeof(AppendHeader))),
        append.header.stream_id,
        request.is_integrity_protected ? PayloadCheck::sizes : PayloadCheck::checksums));
  }
  for (const Buffer& piece : request.body.subspan(1)) append.batch_pieces.emplace_back(piece);
  return append;
}

}  // namespace

Task<Result<std::unique_ptr<LogNode>>> LogNode::open(meta::NodeContext context,
                                                     rpc::RpcServer& server,
                                                     LogNodeOptions options) {
  if (options.capacity_bytes < min_capacity_bytes ||
      std::max(options.max_file_size, 2 * options.max_frame_size) > max_log_file_size) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "log capacity_bytes={} is below {}, or max_file_size={} or twice "
                         "max_frame_size={} is above {}",
                         options.capacity_bytes, min_capacity_bytes, options.max_file_size,
                         options.max_frame_size, max_log_file_size);
  }
  std::unique_ptr<LogNode> node(new LogNode(context, std::move(options)));
  VARVE_CO_RETURN_IF_ERROR(co_await node->start());
  context.seal_tokens.replace_own_token(context.runtime.get_random());
  node->register_handlers(server);
  co_return node;
}

LogNode::LogNode(meta::NodeContext context, LogNodeOptions options)
    : context_(context),
      options_(std::move(options)),
      registration_(context),
      streams_(context, options_.maintenance_interval),
      reader_(streams_, registration_, [this] {
        return check_log_device(context_.runtime.get_file_system(), options_.directory);
      }) {}

Task<Status> LogNode::start() {
  VARVE_CO_RETURN_IF_ERROR(co_await registration_.load_record());
  const LogNodeRecord& record = registration_.get_record();
  VARVE_CO_ASSIGN_OR_RETURN(ScannedLog log,
                            co_await scan_log_directory(context_.runtime.get_file_system(),
                                                        options_.directory, record.salt()));
  VARVE_CO_ASSIGN_OR_RETURN(first_intact_start_count_,
                            co_await registration_.register_start(
                                log.newest_position, log.has_damage, options_.handover));
  for (StoredBatch& batch : log.batches) {
    for_each_entry_record(batch.prefix, [this](const EntryRecord& entry, PayloadOffsets) {
      latest_scanned_timestamp_ =
          std::max(latest_scanned_timestamp_, WallTime(Duration(entry.timestamp_ns)));
    });
    const std::shared_ptr<IndexedStream> stream = streams_.get_stream(batch.get_header().stream_id);
    streams_.insert_batch(*stream, std::move(batch));
  }
  // Otherwise the first manifest lists the files of folded batches, and each restart adds a file.
  co_await streams_.refresh_all_streams();
  frames_.emplace(context_.runtime, options_, std::move(log.files), record.salt(),
                  record.start_count(), std::bind_front(&LogNode::finish_oldest_batch, this));
  VARVE_CO_RETURN_IF_ERROR(co_await frames_->start());
  // With a mark published before the first append, an empty disk is always detected.
  if (record.synced_start_count() == 0 && frames_->get_synced_position().frame_number == 0) {
    co_return make_error(StatusCode::kResourceExhausted, "directory={} has no space for a log file",
                         options_.directory);
  }
  co_await registration_.publish_high_water_mark(frames_->get_synced_position());
  tasks_.spawn(run_high_water_mark_publisher());
  tasks_.spawn(run_stream_refresher());
  co_return registration_.get_status();
}

void LogNode::refuse_requests(rpc::RpcServer& server, Status error) {
  for (const rpc::Method method : {append_method, periodic_append_method, probe_log_node_method,
                                   seal_method, read_entries_method, read_payloads_method,
                                   read_batch_method, copy_batch_method, replace_files_method}) {
    server.register_handler(method,
                            [error](rpc::RpcRequest /*request*/) { return refuse_request(error); });
  }
}

void LogNode::register_handlers(rpc::RpcServer& server) {
  const auto register_raw = [&](rpc::Method method, auto handler) {
    server.register_handler(method, [this, handler](rpc::RpcRequest request) {
      return (this->*handler)(std::move(request.body));
    });
  };
  for (const rpc::Method method : {append_method, periodic_append_method}) {
    server.register_direct_handler(
        method, std::bind_front(&LogNode::handle_append, this, method == periodic_append_method));
  }
  register_raw(read_payloads_method, &LogNode::handle_read_payloads);
  register_raw(read_batch_method, &LogNode::handle_read_batch);
  server.register_message_handler<LogProbeRequest>(probe_log_node_method,
                                                   std::bind_front(&LogNode::handle_probe, this));
  server.register_message_handler<ReplaceFilesRequest>(
      replace_files_method, std::bind_front(&LogNode::handle_replace_files, this));
  server.register_message_handler<SealRequest>(seal_method,
                                               std::bind_front(&LogNode::handle_seal, this));
  server.register_message_handler<ReadEntriesRequest>(
      read_entries_method, std::bind_front(&LogNode::handle_read_entries, this));
  server.register_message_handler<CopyBatchRequest>(
      copy_batch_method, std::bind_front(&LogNode::handle_copy_batch, this));
}

LogNodeStatus LogNode::get_status() const {
  return {.start_count = registration_.get_record().start_count(),
          .lost_through_start_count = registration_.get_record().lost_through_start_count(),
          .file_bytes = frames_->get_file_bytes(),
          .batch_bytes = streams_.get_batch_bytes(),
          .is_full = is_full(),
          .device_status = check_request(context_.node_id)};
}

LogHandover LogNode::stop_for_restart() {
  is_stopped_ = true;
  const FramePosition position = frames_->get_synced_position();
  return {position.start_count, position.frame_number, first_intact_start_count_};
}

Task<> LogNode::run_high_water_mark_publisher() {
  while (true) {
    co_await sleep_for(options_.maintenance_interval);
    co_await registration_.publish_high_water_mark(frames_->get_synced_position());
  }
}

Task<> LogNode::run_stream_refresher() {
  prometheus::Gauge& file_bytes = get_gauge("varve_log_file_bytes", "Size of the log's files.");
  prometheus::Gauge& batch_bytes =
      get_gauge("varve_log_unfolded_bytes", "Size of the unfolded batches on this log node.");
  while (true) {
    co_await sleep_for(options_.maintenance_interval);
    file_bytes.Set(frames_->get_file_bytes());
    batch_bytes.Set(streams_.get_batch_bytes());
    co_await streams_.refresh_unresponsive_streams();
  }
}

Status LogNode::check_request(NodeId node_id) const {
  if (node_id != context_.node_id) {
    return make_error(StatusCode::kUnavailable, "a request for node_id={} reached node_id={}",
                      node_id, context_.node_id);
  }
  if (is_stopped_) return make_error(StatusCode::kUnavailable, "node_id={} restarts", node_id);
  VARVE_RETURN_IF_ERROR(registration_.get_status());
  return frames_->get_device_status();
}

bool LogNode::is_full() const {
  return frames_->is_full() || streams_.get_index_bytes() >= options_.max_index_bytes;
}

AppendOutcome LogNode::admit_append(const AppendHeader& header, IndexedStream& stream) {
  if (stream.is_sealed) return AppendOutcome::sealed;
  stream.acknowledged_through = std::max(stream.acknowledged_through, header.acknowledged_through);
  streams_.advance_fold_point(stream, header.folded_through);
  // An earlier process may have sealed the stream.
  if (header.start_count != registration_.get_record().start_count() &&
      is_rule_enforced("log.restart_seals_segments")) {
    return AppendOutcome::restarted;
  }
  if (frames_->is_stalled()) return AppendOutcome::failed;
  stream.renewal_time = context_.runtime.get_monotonic_time();
  return is_full() ? AppendOutcome::full : AppendOutcome::accepted;
}

void LogNode::store_batch(PendingBatch pending, std::span<const ByteSpan> pieces,
                          bool is_periodic) {
  IndexedStream& stream = *pending.stream;
  pending.stored = stream.create_stored_batch(pieces.front());
  pending.entry_count = pending.stored.get_header().entry_count;
  ++stream.pending_write_count;
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  options_.report_append(now);
  context_.runtime.poll_until(serial_writer_.record_arrival(pending.entry_count, now));
  frames_->append_batch(
      pieces, is_periodic ? commit_barrier_.record_arrival(stream.commit_group, now) : now);
  pending_batches_.push_back(std::move(pending));
}

void LogNode::finish_oldest_batch(Result<BatchLocation> location) {
  PendingBatch& pending = pending_batches_.front();
  IndexedStream& stream = *pending.stream;
  Status status = location.status();
  if (status.ok() && is_stopped_) status = check_request(context_.node_id);
  if (status.ok()) {
    pending.stored.location = *std::move(location);
    streams_.insert_batch(stream, std::move(pending.stored));
  }
  serial_writer_.record_completion(pending.entry_count);
  --stream.pending_write_count;
  stream.is_write_finished.notify_all();
  if (auto* responder = std::get_if<rpc::RpcServer::Responder>(&pending.recipient)) {
    status.ok() ? send_outcome(*responder, AppendOutcome::accepted, pending.token)
                : responder->send_response(status);
  } else {
    std::get<Future<Status>>(pending.recipient).set_value(status);
  }
  pending_batches_.pop_front();
}

Task<Result<std::shared_ptr<IndexedStream>>> LogNode::seal_stream(RecoveryTarget target) {
  VARVE_CO_RETURN_IF_ERROR(check_request(NodeId{target.node_id()}));
  const std::shared_ptr<IndexedStream> stream = streams_.get_stream(StreamId{target.stream_id()});
  if (target.is_handover()) co_return stream;
  stream->is_sealed = true;
  if (is_rule_enforced("log.seal_replaces_token"))
    context_.seal_tokens.replace_own_token(context_.runtime.get_random());
  // A batch that was accepted before the seal is still acknowledged, so the reply must include it.
  while (stream->pending_write_count > 0 && is_rule_enforced("log.sync_before_seal_reply")) {
    co_await stream->is_write_finished.wait();
  }
  VARVE_CO_RETURN_IF_ERROR(check_request(context_.node_id));
  co_return stream;
}

void LogNode::handle_append(bool is_periodic, rpc::DirectRequest request,
                            rpc::RpcServer::Responder responder) {
  const Result<AppendRequest> append = parse_append(request);
  const Status status = append.ok() ? check_request(append->header.node_id) : append.status();
  if (!status.ok()) return responder.send_response(status);
  std::shared_ptr<IndexedStream> stream = streams_.get_stream(append->header.stream_id);
  const AppendOutcome outcome = admit_append(append->header, *stream);
  const meta::SealToken token = context_.seal_tokens.get_own_token();
  if (outcome != AppendOutcome::accepted || append->batch_pieces.empty())
    return send_outcome(responder, outcome, token);
  store_batch({.stream = std::move(stream), .token = token, .recipient = std::move(responder)},
              append->batch_pieces, is_periodic);
}

Task<Result<LogProbeResponse>> LogNode::handle_probe(LogProbeRequest request) {
  VARVE_CO_RETURN_IF_ERROR(check_request(NodeId{request.node_id()}));
  if (frames_->is_stalled()) {
    co_return make_error(StatusCode::kResourceExhausted, "the log of node_id={} is stalled",
                         context_.node_id);
  }
  LogProbeResponse response;
  response.set_is_full(is_full());
  if (const IndexedStream* stream = streams_.find_stream(StreamId{request.stream_id()})) {
    response.set_renewal_age_ns((context_.runtime.get_monotonic_time() - stream->renewal_time) /
                                1ns);
  }
  response.set_start_count(registration_.get_record().start_count());
  co_return response;
}

Task<Result<ReplaceFilesResponse>> LogNode::handle_replace_files(ReplaceFilesRequest request) {
  VARVE_CO_RETURN_IF_ERROR(check_request(NodeId{request.node_id()}));
  VARVE_CO_ASSIGN_OR_RETURN(const size_t count,
                            co_await frames_->replace_files(request.erasure_id()));
  ReplaceFilesResponse response;
  response.set_old_file_count(count);
  co_return response;
}

Task<Result<SealResponse>> LogNode::handle_seal(SealRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream, co_await seal_stream(request.target()));
  SealResponse response;
  response.set_start_count(registration_.get_record().start_count());
  response.set_lost_through_start_count(registration_.get_record().lost_through_start_count());
  response.set_first_intact_start_count(first_intact_start_count_);
  response.set_acknowledged_through(get_value(stream->acknowledged_through));
  for (auto batch = stream->batches.upper_bound(stream->acknowledged_through);
       batch != stream->batches.end(); ++batch) {
    batch->second.add_to_response(response);
  }
  co_return response;
}

Task<Result<ReadEntriesResponse>> LogNode::handle_read_entries(ReadEntriesRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream, co_await seal_stream(request.target()));
  co_return co_await BatchReader::read_entries(stream, std::move(request));
}

Task<Result<BufferChain>> LogNode::handle_read_payloads(Buffer body) {
  VARVE_CO_ASSIGN_OR_RETURN(auto request, parse_message<ReadPayloadsRequest>(body));
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream, co_await seal_stream(request.target()));
  co_return co_await reader_.read_payloads(stream, std::move(request));
}

Task<Result<BufferChain>> LogNode::handle_read_batch(Buffer body) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto request, parse_message<ReadBatchRequest>(body));
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream, co_await seal_stream(request.target()));
  VARVE_CO_ASSIGN_OR_RETURN(
      Buffer batch, co_await reader_.read_batch(stream, BatchNumber{request.batch_number()}));
  co_return BufferChain{std::move(batch)};
}

Task<Result<CopyBatchResponse>> LogNode::handle_copy_batch(CopyBatchRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream, co_await seal_stream(request.target()));
  CopyBatchResponse response;
  response.set_start_count(registration_.get_record().start_count());
  const auto header = ByteReader(to_bytes(request.batch())).read<BatchHeader>();
  if (stream->has_whole_batch(header.batch_number)) co_return response;
  // Only recovery frees a fenced stream's space, so its copies ignore capacity_bytes. They amount
  // to the batches that the writer had in flight.
  if (frames_->is_queue_full()) {
    co_return make_error(StatusCode::kResourceExhausted, "the log queue of node_id={} is full",
                         context_.node_id);
  }
  const ByteSpan batch = to_bytes(request.batch());
  VARVE_CO_RETURN_IF_ERROR(verify_received_batch(batch, StreamId{request.target().stream_id()},
                                                 PayloadCheck::checksums));
  const Future<Status> status;
  store_batch({.stream = stream, .recipient = status}, {&batch, 1}, false);
  VARVE_CO_RETURN_IF_ERROR(co_await status.wait_for_value());
  co_return response;
}

}  // namespace varve::log
