#pragma once

#include "nbd/client_handshake.h"

namespace varve::nbd {

// Returns the transmission flags that advertise what validate_request accepts.
uint16_t get_transmission_flags(const exports::ExportInfo& info, const ExportChoice& choice);

// Returns the error that the protocol specifies for the request, or OK.
Status validate_request(const NbdRequestHeader& request, const exports::ExportInfo& info,
                        const ExportChoice& choice);

}  // namespace varve::nbd
