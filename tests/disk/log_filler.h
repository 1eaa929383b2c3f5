#pragma once

#include <random>

#include "disk/disk_cluster.h"
#include "log/stream_writer.h"

namespace varve::disk {

// Fills the log with a stream that nobody folds, and returns the id of that stream.
inline StreamId fill_log(DiskCluster& cluster) {
  const auto append_until_stalled = [](meta::NodeContext context) -> Task<StreamId> {
    const auto writer = co_await log::StreamWriter::create(context, /*thread_index=*/1, {});
    std::string text(block_size, 0);
    std::ranges::generate(text, std::mt19937(context.runtime.get_random()));
    log::EntryHeader header;
    header.disk_id = DiskId{1};
    header.operation = Operation::write;
    header.length = block_size;
    while (true) {
      header.sequence = get_next(header.sequence);
      const BatchNumber batch =
          writer->append(header, to_bytes(text), log::WriteClass::synchronous).batch_number;
      while (writer->get_durable_batch_number() < batch) {
        if (writer->get_stall_duration() > 3s) co_return writer->get_id();
        co_await sleep_for(1ms);
      }
    }
  };
  SimulatedNode& node = cluster.get_node(0);
  return cluster.run(node.call(append_until_stalled(node.get_context())));
}

// The log nodes drop the stream's batches within seconds.
inline Status delete_stream(DiskCluster& cluster, StreamId id) {
  meta::Transaction transaction;
  transaction.mutations.push_back({log::get_stream_key(id), std::nullopt});
  SimulatedNode& node = cluster.get_node(0);
  return cluster.run(node.call(node.get_context().meta.commit(std::move(transaction)))).status();
}

}  // namespace varve::disk
