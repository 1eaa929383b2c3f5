#include "history/history_context.h"

namespace varve::history {

Result<std::shared_ptr<const Page>> HistoryContext::parse_and_cache(const PageRequest& request,
                                                                    ByteSpan bytes) {
  if (const auto* page = cache_.find(request.key)) return *page;  // A concurrent load parsed it.
  VARVE_ASSIGN_OR_RETURN(std::shared_ptr<const Page> page, request.decode(bytes));
  cache_.insert(request.key, page);
  return page;
}

Task<Result<PageList>> HistoryContext::load_pages(std::vector<PageRequest> requests) {
  PageList pages(requests.size());
  std::vector<Hash> missing_hashes;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (const auto* page = cache_.find(requests[index].key)) {
      pages[index] = *page;
    } else {
      missing_hashes.push_back(requests[index].key.second);
    }
  }
  if (missing_hashes.empty()) co_return pages;
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<Buffer> objects,
      co_await store_.get_many(std::move(missing_hashes), store::CachePolicy::retain));
  constexpr size_t pages_per_step = 32;
  size_t parsed_count = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (pages[index] != nullptr) continue;
    VARVE_CO_ASSIGN_OR_RETURN(pages[index],
                              parse_and_cache(requests[index], objects[parsed_count]));
    if (++parsed_count % pages_per_step == 0) co_await yield_if_due(Priority::client);
  }
  co_return pages;
}

}  // namespace varve::history
