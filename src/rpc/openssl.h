#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace varve::rpc {

template <auto free_function>
struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    free_function(object);
  }
};

template <typename T, auto free_function>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_function>>;

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
inline std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

}  // namespace varve::rpc
