#pragma once

#include "base/result.h"

// Every error of a Socket is kUnavailable. A payload of the Status tells how its stream has ended.
namespace varve {

// The error of a reader whose peer has ended its output.
Status make_end_of_stream_error();
bool is_end_of_stream_error(const Status& status);

// The message is description, followed by the text of error_number.
Status make_socket_error(std::string_view description, int error_number);
// True for the error of ECONNRESET or EPIPE.
bool is_connection_reset_error(const Status& status);

}  // namespace varve
