#include "api/service/labels.h"

#include "api/api_error.h"
#include "base/parse.h"
#include "disk/catalog/labels.h"

namespace varve::api {
namespace {

constexpr size_t max_label_value_size = 256;

}  // namespace

Result<disk::LabelList> convert_labels(
    const google::protobuf::Map<std::string, std::string>& labels, std::string_view field) {
  if (labels.size() > disk::max_label_count)
    return make_field_error(field, fmt::format("expected at most {}", disk::max_label_count));
  disk::LabelList list;
  for (const auto& [key, value] :
       std::map<std::string, std::string>(labels.begin(), labels.end())) {
    if (const Status status = validate_name(key); !status.ok())
      return make_field_error(field, std::string(status.message()));
    if (value.size() > max_label_value_size) {
      return make_field_error(fmt::format("{}.{}", field, key),
                              fmt::format("it exceeds {} bytes", max_label_value_size));
    }
    disk::Label& label = *list.add_labels();
    label.set_key(key);
    label.set_value(value);
  }
  return list;
}

}  // namespace varve::api
