#pragma once

#include "history/page_cache.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "store/object_store.h"

namespace varve::history {

// The sizes at which writers split objects. Readers accept any.
struct PageGeometry {
  size_t hashes_per_page = 128;
  size_t hash_pages_per_leaf = 16;
  size_t tree_fanout = 128;
  // A chunk ends with the entry that takes it to this size.
  size_t chunk_bytes = 64 * kibibyte;
};

struct PageRequest {
  template <typename T>
  static PageRequest create(const Hash& hash) {
    return {{T::kind, hash}, [](ByteSpan bytes) -> Result<std::shared_ptr<const Page>> {
              VARVE_ASSIGN_OR_RETURN(T page, T::decode(bytes));
              return std::make_shared<const T>(std::move(page));
            }};
  }

  PageKey key;
  Result<std::shared_ptr<const Page>> (*decode)(ByteSpan);
};

using PageList = std::vector<std::shared_ptr<const Page>>;

// What the history code of one event loop shares: the store, and a cache of parsed
// pages, through which the clones of one image load its map once. Only readers consult the cache:
// writers put every object that they produce, and garbage collection reads from the store.
class HistoryContext {
 public:
  HistoryContext(store::ObjectStore& store, uint64_t cache_bytes, PageGeometry geometry = {})
      : store_(store), geometry_(geometry), cache_(cache_bytes) {}

  store::ObjectStore& get_store() const { return store_; }
  const PageGeometry& get_geometry() const { return geometry_; }
  uint64_t get_cached_bytes() const { return cache_.get_used_bytes(); }
  uint64_t get_cache_capacity() const { return cache_.get_capacity_bytes(); }
  // The tasks that fill the cache in the background.
  TaskGroup& get_preloads() { return preloads_; }

  // Returns null on a miss. The result is valid until the next suspension or cache_page.
  template <typename T>
  const T* find_page(const Hash& hash) {
    const auto* page = cache_.find({T::kind, hash});
    return page == nullptr ? nullptr : static_cast<const T*>(page->get());
  }
  // Like find_page, but does not count as a use, and the result keeps the page.
  template <typename T>
  std::shared_ptr<const T> peek_page(const Hash& hash) const {
    return std::static_pointer_cast<const T>(cache_.peek({T::kind, hash}));
  }
  template <typename T>
  void cache_page(const Hash& hash, T page) {
    cache_.insert({T::kind, hash}, std::make_shared<const T>(std::move(page)));
  }

  // Returns one page per request, reading the missing ones in one batch. find_page hits for each
  // of them while the result is held.
  Task<Result<PageList>> load_pages(std::vector<PageRequest> requests);
  template <typename T>
  Task<Result<std::shared_ptr<const T>>> load_page(Hash hash) {
    std::vector<PageRequest> requests{PageRequest::create<T>(hash)};
    VARVE_CO_ASSIGN_OR_RETURN(PageList pages, co_await load_pages(std::move(requests)));
    co_return std::static_pointer_cast<const T>(std::move(pages.front()));
  }

 private:
  Result<std::shared_ptr<const Page>> parse_and_cache(const PageRequest& request, ByteSpan bytes);

  store::ObjectStore& store_;
  PageGeometry geometry_;
  PageCache cache_;
  TaskGroup preloads_;
};

}  // namespace varve::history
