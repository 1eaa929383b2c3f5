#include "disk/catalog/labels.h"

#include <map>

namespace varve::disk {

Status apply_label_change(DiskSettings& settings, const LabelChange& change) {
  const LabelList& base = change.has_label_list() ? change.label_list() : settings.label_list();
  std::map<std::string, Label> labels;
  for (const Label& label : base.labels()) labels[label.key()] = label;
  for (const std::string& key : change.removed_keys()) labels.erase(key);
  for (const Label& label : change.added_label_list().labels()) labels[label.key()] = label;
  if (labels.size() > max_label_count) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a disk or image has at most {} labels, and this one would have {}",
                      max_label_count, labels.size());
  }
  settings.clear_label_list();
  for (auto& [key, label] : labels) *settings.mutable_label_list()->add_labels() = std::move(label);
  return {};
}

}  // namespace varve::disk
