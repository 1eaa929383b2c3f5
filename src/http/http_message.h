#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "rpc/tls.h"
#include "runtime/task.h"

namespace varve::http {

using HeaderList = std::vector<std::pair<std::string, std::string>>;

// The body of a request. None of it is received before its handler asks for it.
class RequestBody {
 public:
  virtual ~RequestBody() = default;

  // Returns the next max_size bytes, or fewer only at the end of the body. A malformed body is
  // kInvalidArgument, and one that is too slow kDeadlineExceeded.
  virtual Task<Result<Buffer>> read_bytes(size_t max_size) = 0;
};

struct Request {
  // name is in lower case. Returns null if the header is absent.
  const std::string* find_header(std::string_view name) const {
    for (const auto& [header_name, value] : headers) {
      if (header_name == name) return &value;
    }
    return nullptr;
  }

  std::string method;
  std::string target;  // The path and the query, still percent-encoded.
  HeaderList headers;  // The names are in lower case. Repeated ones are joined by commas.
  std::optional<uint64_t> content_length;  // Absent for a chunked body.
  std::optional<rpc::PeerIdentity> peer;   // Of the client's certificate, if it has sent one.
  RequestBody* body = nullptr;
};

struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string body = {};
  HeaderList headers = {};
};

// Returns {"error": MESSAGE, "code": CODE}, and "field" unless that is empty.
Response make_error_response(int http_status, const Status& error, std::string_view field = {});

}  // namespace varve::http
