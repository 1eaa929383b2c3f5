#pragma once

namespace varve::node {

// A node cycles hundreds of mebibytes of payloads per second through its heap. By default mimalloc
// returns each to the kernel, which costs a page fault per write; see
// journal/log/measurements/write-path.md.
void configure_node_allocator();

// Gives huge pages to the first 32 MiB of heap of the next thread that starts. Unlike
// configure_node_allocator, it lets the rest return to the kernel, and leaves the host's reserved
// huge pages to its guests. See journal/bench/measurements/remaining-cpu-cost.md.
void reserve_huge_page_heap();

// A thread's first 32 MiB of heap have huge pages only if they are committed at once. Event loops
// need that, since small pages fragment their device writes; dozens of pool threads do not.
void commit_new_thread_heaps(bool is_eager);

}  // namespace varve::node
