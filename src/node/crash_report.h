#pragma once

namespace varve::node {

// Makes the process log its stack before a fatal signal ends it. Otherwise a failed allocation
// leaves no message at all: mimalloc calls abort, which the kernel does not log.
void install_crash_handler();

}  // namespace varve::node
