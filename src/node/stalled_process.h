#pragma once

#include <vector>

#include "node/host_files.h"

// A process can neither exit nor execute a program while one of its threads waits for a stalled
// device, and until then it keeps its ports and locks. A child takes its place instead.
// Invariants: the child kills the process before it releases anything, so no thread of that process
// runs again. The files and locks on the stalled devices stay open, so no process can use those
// devices before the last request of the killed one has ended.
namespace varve::node {

// False for the first process of a pid namespace, which its children cannot kill.
bool can_replace_stalled_process();

// Executes this program in the child. Returns only if the child could not be created.
Status replace_stalled_process(const std::vector<Path>& stalled_directories, char* const* arguments,
                               char* const* environment);

// Frees the heap of a killed process that cannot exit. It has no effect on any other process.
void release_process_memory(int pid);

}  // namespace varve::node
