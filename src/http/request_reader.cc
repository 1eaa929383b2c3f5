#include "http/request_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "runtime/combinators.h"

namespace varve::http {
namespace {

namespace beast = boost::beast::http;

constexpr size_t max_header_count = 100;

Status make_oversized_header_error() {
  return make_error(StatusCode::kOutOfRange, "the header exceeds {} bytes or {} fields",
                    max_header_size, max_header_count);
}

Result<HeaderList> convert_headers(const beast::fields& fields) {
  if (std::cmp_greater(std::distance(fields.begin(), fields.end()), max_header_count))
    return make_oversized_header_error();
  HeaderList headers;
  for (const auto& field : fields) {
    std::string name = absl::AsciiStrToLower(std::string(field.name_string()));
    const std::string value(field.value());
    const auto existing = std::ranges::find(headers, name, &HeaderList::value_type::first);
    if (existing != headers.end()) {
      existing->second += ", " + value;
    } else {
      headers.emplace_back(std::move(name), value);
    }
  }
  return headers;
}

}  // namespace

struct RequestReader::Parser : beast::request_parser<beast::buffer_body> {};

RequestReader::RequestReader(Socket& socket, Duration body_timeout)
    : socket_(socket), body_timeout_(body_timeout), input_(socket) {}

RequestReader::~RequestReader() = default;

Task<Status> RequestReader::advance_parser() {
  for (size_t required_size = 1;;) {
    VARVE_CO_RETURN_IF_ERROR(co_await input_.fill(required_size));
    // Beast bounds neither the extensions of a chunk nor the trailer.
    const size_t size = std::min(input_.get_buffered_bytes().size(), max_header_size);
    boost::beast::error_code error;
    const size_t consumed_size =
        parser_->put(boost::asio::const_buffer(input_.get_buffered_bytes().data(), size), error);
    input_.skip(consumed_size);
    if (!error || error == beast::error::need_buffer) co_return Status();
    if (error == beast::error::header_limit) co_return make_oversized_header_error();
    if (error != beast::error::need_more)
      co_return make_error(StatusCode::kInvalidArgument, "invalid HTTP: {}", error.message());
    if (size - consumed_size == max_header_size) co_return make_oversized_header_error();
    required_size = size - consumed_size + 1;
  }
}

Task<Result<Request>> RequestReader::read_header() {
  parser_ = std::make_unique<Parser>();
  parser_->header_limit(max_header_size);
  parser_->body_limit(UINT64_MAX);
  while (!parser_->is_header_done()) VARVE_CO_RETURN_IF_ERROR(co_await advance_parser());

  const auto& header = parser_->get();
  Request request{.method = std::string(header.method_string()),
                  .target = std::string(header.target()),
                  .body = this};
  VARVE_CO_ASSIGN_OR_RETURN(request.headers, convert_headers(header));
  // A proxy could otherwise disagree on where the body ends.
  if (const std::string* encoding = request.find_header("transfer-encoding");
      encoding != nullptr &&
      (!absl::EqualsIgnoreCase(*encoding, "chunked") || !parser_->chunked())) {
    co_return absl::InvalidArgumentError("invalid HTTP: the only Transfer-Encoding is chunked");
  }
  unread_size_ = parser_->content_length().value_or(0);
  if (!parser_->chunked()) request.content_length = unread_size_;
  const std::string* expectation = request.find_header("expect");
  awaits_continue_ = expectation != nullptr && header.version() >= 11 &&
                     absl::EqualsIgnoreCase(*expectation, "100-continue");
  co_return request;
}

Task<Result<Buffer>> RequestReader::read_bytes(size_t max_size) {
  Result<Buffer> bytes = co_await run_with_timeout(body_timeout_, read_body_bytes(max_size));
  if (bytes.ok()) co_return bytes;
  // A receive that was cancelled leaves the socket unusable.
  if (absl::IsDeadlineExceeded(bytes.status())) has_timed_out_ = true;
  co_return make_error(absl::IsDeadlineExceeded(bytes.status()) ? StatusCode::kDeadlineExceeded
                                                                : StatusCode::kInvalidArgument,
                       "cannot read the request's body: {}", bytes.status());
}

Task<Result<Buffer>> RequestReader::read_body_bytes(size_t max_size) {
  if (std::exchange(awaits_continue_, false) && has_unread_body()) {
    BufferChain response{Buffer::copy_from(to_bytes("HTTP/1.1 100 Continue\r\n\r\n"))};
    VARVE_CO_RETURN_IF_ERROR(co_await socket_.send(std::move(response)));
  }
  if (!parser_->chunked()) {
    VARVE_CO_ASSIGN_OR_RETURN(Buffer bytes,
                              co_await input_.read(std::min<uint64_t>(max_size, unread_size_)));
    unread_size_ -= bytes.size();
    co_return bytes;
  }
  const Buffer bytes = Buffer::allocate(max_size);
  beast::buffer_body::value_type& destination = parser_->get().body();
  destination.data = bytes.data();
  destination.size = bytes.size();
  while (!parser_->is_done() && destination.size > 0)
    VARVE_CO_RETURN_IF_ERROR(co_await advance_parser());
  co_return bytes.slice(0, bytes.size() - destination.size);
}

bool RequestReader::has_unread_body() const {
  return parser_->chunked() ? !parser_->is_done() : unread_size_ > 0;
}

bool RequestReader::allows_next_request() const {
  return parser_->keep_alive() && !has_unread_body();
}

}  // namespace varve::http
