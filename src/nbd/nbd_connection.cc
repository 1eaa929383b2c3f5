#include "nbd/nbd_connection.h"

#include "runtime/combinators.h"

namespace varve::nbd {

Task<Result<rpc::PeerIdentity>> NbdConnection::start_tls(const rpc::TlsContext& tls, Side side) {
  // Bytes that arrived in plaintext must never be taken for part of the secured stream.
  if (const size_t size = reader_->get_buffered_bytes().size(); size > 0) {
    co_return make_error(StatusCode::kInvalidArgument, "size={} plaintext bytes follow STARTTLS",
                         size);
  }
  reader_.reset();
  auto handshake =
      side == Side::client ? tls.connect(std::move(socket_)) : tls.accept(std::move(socket_));
  VARVE_CO_ASSIGN_OR_RETURN(rpc::SecuredSocket secured, co_await handshake);
  *this = NbdConnection(std::move(secured.socket));
  co_return std::move(secured.peer);
}

Task<Status> NbdConnection::discard_input(uint64_t size) {
  while (size > 0) {
    VARVE_CO_RETURN_IF_ERROR(co_await reader_->fill(1));
    const size_t skipped_size = std::min<uint64_t>(size, reader_->get_buffered_bytes().size());
    reader_->skip(skipped_size);
    size -= skipped_size;
  }
  co_return Status();
}

Task<> NbdConnection::wait_for_end_of_input() {
  (co_await run_with_timeout(close_timeout, discard_input(UINT64_MAX))).IgnoreError();
}

}  // namespace varve::nbd
