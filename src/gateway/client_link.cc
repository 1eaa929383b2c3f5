#include "gateway/client_link.h"

#include "runtime/scheduler.h"
#include "runtime/socket_error.h"

namespace varve::gateway {
namespace {

constexpr size_t receive_size = 64 * kibibyte;
constexpr size_t max_send_size = mebibyte;

}  // namespace

Task<Status> SocketLink::receive_input(InputHandler& handler) {
  const Buffer input = Buffer::allocate(receive_size);
  do {
    // As on a kept link, the requests of one receive are forwarded before the next.
    co_await Scheduler::get_current().wait_for_next_iteration();
    VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await get_socket().receive(input));
    if (size == 0) co_return make_end_of_stream_error();
    get_buffer().append_input(input.get_span().first(size));
  } while (handler.handle_input());
  co_return Status();
}

Task<Status> SocketLink::send_output() {
  const ByteSpan output = get_buffer().get_unsent_output();
  const size_t size = std::min(output.size(), max_send_size);
  VARVE_CO_RETURN_IF_ERROR(co_await get_socket().send({Buffer::copy_from(output.first(size))}));
  get_buffer().skip_output(size);
  co_return Status();
}

}  // namespace varve::gateway
