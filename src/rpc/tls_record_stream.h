#pragma once

#include <functional>

#include "rpc/ciphertext_sender.h"
#include "rpc/tls_records.h"
#include "runtime/socket_reader.h"

namespace varve::rpc {

// Moves the records of rpc/tls_records.h over a transport, by the contract of Socket. After an
// invalid record or a fatal alert, every send fails, and every receive after the valid data.
class TlsRecordStream {
 public:
  // A receive returns the error of check_peer, if that is set, instead of its data.
  TlsRecordStream(SocketReader& reader, CiphertextSender& sender, TrafficKey input_key,
                  TrafficKey output_key, uint64_t records_per_key,
                  std::function<Status()> check_peer = {})
      : reader_(reader),
        sender_(sender),
        check_peer_(std::move(check_peer)),
        decoder_(std::move(input_key)),
        encoder_(std::move(output_key), records_per_key) {}

  Task<Result<size_t>> receive(Buffer destination);
  void expect_input(size_t size) { expected_size_ = size; }
  Task<Status> send(BufferChain chain);
  // See BorrowingSender.
  std::optional<Task<Status>> start_send(std::span<const ByteSpan> pieces);
  Task<Status> send_close_notify();

 private:
  // Decodes the buffered records, and returns the size of their data in destination. Sets
  // required_size to the ciphertext that the next record needs.
  size_t decode_buffered_records(MutableByteSpan destination, size_t& required_size);
  Task<Status> finish_send();
  void stage_alert(int description);
  void fail_session(Status status);

  SocketReader& reader_;
  CiphertextSender& sender_;
  const std::function<Status()> check_peer_;
  TlsRecordDecoder decoder_;
  TlsRecordEncoder encoder_;
  Buffer remainder_;  // The data of the last record that did not fit its destination.
  size_t expected_size_ = 0;
  Status status_;
  bool is_output_busy_ = false;  // A send is pending or has failed, or close_notify was sent.
};

}  // namespace varve::rpc
