#pragma once

#include "store/index/index_reader.h"
#include "store/pack/direct_read.h"
#include "store/pack/pack_reader.h"
#include "store/record_key.h"

namespace varve::store {

// The reads that tell objects, locators and fragments apart. LocalStore documents the methods.
class RecordFinder {
 public:
  RecordFinder(IndexReader& index, PackReader& reader) : index_(index), reader_(reader) {}

  Task<Result<std::vector<PrefixMatch>>> find_by_prefix(std::vector<Hash> hashes);
  Task<Result<std::vector<EncodedObject>>> get_or_locate(std::vector<Hash> hashes,
                                                         Priority priority);
  std::vector<DirectRead> plan_direct_reads(std::span<const Hash> hashes);
  Task<Result<std::vector<Buffer>>> read_ranges(std::vector<RecordRange> ranges, Priority priority);
  Task<Result<uint64_t>> sum_fragment_sizes(KeyRange range);
  // Lists a prefix of range.
  Task<Result<HashPage>> list_keys(KeyRange range, bool (*is_listed)(const IndexEntry&));

 private:
  IndexReader& index_;
  PackReader& reader_;
};

}  // namespace varve::store
