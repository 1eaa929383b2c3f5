#pragma once

#include "api/api_error.h"
#include "api/service/handler_table.h"
#include "api/service/records.pb.h"

// Converts the fields that several requests of the HTTP API have. Each error names its field.
namespace varve::api {

// The time in the header name, in nanoseconds since 1970, or the cluster's if that is absent.
Result<WallTime> get_header_time(const Call& call, std::string_view name);

Result<int64_t> convert_time(const Call& call, std::string_view field, std::string_view text);
// Refuses more than one field of point, and none if is_required. prefix precedes their names.
Result<admin::Point> convert_point(const Call& call, const v1::Point& point, bool is_required,
                                   std::string_view prefix = {});
std::pair<v1::Point, v1::Point> split_range(const v1::Range& range);
Result<admin::Range> convert_range(const Call& call, std::string_view name,
                                   const std::pair<v1::Point, v1::Point>& ends,
                                   bool are_ends_required);
// Returns the scoped new name, which is empty for a restore in place.
Result<std::string> convert_target(const Call& call, const v1::RestoreTarget& target,
                                   std::string_view prefix = {});
// With a token, any source in another project is kNotFound unless it is a published image.
Task<Result<admin::Version>> resolve_source(const Call& call, std::string text);
uint64_t convert_seconds(double seconds);

// Returns the creation of a disk whose id is chosen now, so that repeating it has no effect.
admin::Change make_creation(const Call& call, admin::NewDisk disk);
admin::Change make_restore_operation(const Call& call, disk::OperationRequest request);

uint32_t get_page_size(const v1::PageRequest& page);
Result<PageToken> parse_page_token(const v1::PageRequest& page);
std::string format_page_token(const PageToken& token);

// Adds to response the page of elements, which are sorted by get_key, a unique and non-empty
// string.
template <typename Elements, typename Response, typename GetKey, typename Add>
Status add_page(const v1::PageRequest& page, const Elements& elements, GetKey get_key,
                Response& response, Add add_element) {
  VARVE_ASSIGN_OR_RETURN(PageToken token, parse_page_token(page));
  for (uint32_t count = 0; const auto& element : elements) {
    std::string key = get_key(element);
    if (key <= token.name()) continue;
    if (count++ == get_page_size(page)) {
      response.set_next_page_token(format_page_token(token));
      break;
    }
    add_element(element);
    token.set_name(std::move(key));
  }
  return {};
}

}  // namespace varve::api
