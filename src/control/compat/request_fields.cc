#include "control/compat/request_fields.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/unknown_field_set.h>

#include <functional>
#include <map>
#include <set>

namespace varve::control {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using meta::ClusterVersion;

struct FieldNumbers {
  std::set<int> of_version_2;
  std::set<int> of_version_3;  // Those that it has added.
};

// The table describes the releases, so it never changes. Any other field is of version 4.
ClusterVersion get_first_version(const FieldDescriptor& field) {
  static const std::map<std::string, FieldNumbers> numbers_by_message{
      {"varve.admin.AcceptDamage", {{}, {1, 2}}},
      {"varve.admin.AcceptLosses", {{}, {1, 2, 3}}},
      {"varve.admin.Attach", {{}, {1, 2, 3, 4}}},
      {"varve.admin.Change",
       {{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 40},
        {38,  39,  50,  70,  71,  80,  81,  82,  83,  150,
         151, 152, 153, 154, 200, 201, 202, 203, 204, 220}}},
      {"varve.admin.ChangeGroup", {{}, {1, 2, 3}}},
      {"varve.admin.ChangeImage", {{}, {1, 2, 3}}},
      {"varve.admin.ChangeProject", {{}, {1, 2, 3, 4, 5, 6, 7, 8}}},
      {"varve.admin.ChangeSettings", {{1, 2, 3, 4}, {5, 6, 220}}},
      {"varve.admin.CopyGrants", {{}, {1, 2}}},
      {"varve.admin.CreateDisks", {{1}, {}}},
      {"varve.admin.CreateSnapshot", {{}, {1, 2, 3, 4}}},
      {"varve.admin.Delete", {{1, 2, 3}, {}}},
      {"varve.admin.DeleteSnapshot", {{}, {1, 2}}},
      {"varve.admin.Detach", {{}, {1, 2}}},
      {"varve.admin.Grant", {{1, 2, 3}, {4}}},
      {"varve.admin.GrantList", {{}, {1, 2}}},
      {"varve.admin.HistoryCursor", {{1, 2, 3, 4, 5}, {6, 7}}},
      {"varve.admin.ListBusyDisks", {{}, {1}}},
      {"varve.admin.ListDisks", {{1, 2, 3, 4, 5}, {6, 7, 8}}},
      {"varve.admin.ListProjects", {{}, {1, 2}}},
      {"varve.admin.Move", {{1, 2}, {}}},
      {"varve.admin.NewDisk", {{1, 2, 3, 4, 5, 6, 7}, {8, 9, 10, 11, 12}}},
      {"varve.admin.Point", {{1, 2}, {3}}},
      {"varve.admin.Query",
       {{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 16, 100},
        {50, 51, 80, 81, 150, 170, 200, 201, 202, 203, 204, 220, 221, 222}}},
      {"varve.admin.Range", {{1, 2, 3}, {}}},
      {"varve.admin.ReadHistory", {{1, 2}, {3, 4}}},
      {"varve.admin.ReadImageDiff", {{}, {1, 2, 3, 4}}},
      {"varve.admin.ReadTimeline", {{1, 2}, {}}},
      {"varve.admin.ReadUsage", {{}, {1, 2, 3}}},
      {"varve.admin.Replay", {{1, 2, 3}, {}}},
      {"varve.admin.Resize", {{1, 2}, {}}},
      {"varve.admin.RestoreInPlace", {{1, 2}, {}}},
      {"varve.admin.RunOperation", {{}, {1, 2}}},
      {"varve.admin.SelectCut", {{}, {1}}},
      {"varve.admin.TokenName", {{}, {1, 2}}},
      {"varve.admin.Unblock", {{}, {1, 2}}},
      {"varve.admin.Version", {{1, 2}, {}}},
      {"varve.disk.DiskSettings", {{}, {1, 2, 3, 4, 5, 6, 7}}},
      {"varve.disk.Label", {{}, {1, 2}}},
      {"varve.disk.LabelChange", {{}, {1, 2, 3}}},
      {"varve.disk.LabelList", {{}, {1}}},
      {"varve.disk.OperationRequest", {{}, {1, 2, 10, 11}}},
      {"varve.disk.RestoreList", {{}, {1}}},
      {"varve.disk.RestoreMember", {{}, {1, 2, 3, 4, 5}}},
      {"varve.disk.TokenRecord", {{}, {1, 2, 3, 4, 5, 6, 7, 8}}},
  };
  const auto entry = numbers_by_message.find(field.containing_type()->full_name());
  if (entry == numbers_by_message.end()) return ClusterVersion::v4;
  if (entry->second.of_version_2.contains(field.number())) return ClusterVersion::v2;
  return entry->second.of_version_3.contains(field.number()) ? ClusterVersion::v3
                                                             : ClusterVersion::v4;
}

using FieldList = std::vector<const FieldDescriptor*>;

// Calls visit for message and each message within it, with the fields that are set.
void visit_messages(const Message& message,
                    const std::function<void(const Message&, const FieldList&)>& visit) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  FieldList fields;
  reflection.ListFields(message, &fields);
  visit(message, fields);
  for (const FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      visit_messages(reflection.GetMessage(message, field), visit);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index)
      visit_messages(reflection.GetRepeatedMessage(message, field, index), visit);
  }
}

}  // namespace

RequiredRelease find_required_release(const Message& request) {
  RequiredRelease release;
  visit_messages(request, [&](const Message& /*message*/, const FieldList& fields) {
    for (const FieldDescriptor* field : fields) {
      const ClusterVersion version = get_first_version(*field);
      if (version > release.version) release = {version, field->name()};
    }
  });
  return release;
}

Status check_fields_are_known(const Message& request) {
  Status status;
  visit_messages(request, [&](const Message& message, const FieldList& /*fields*/) {
    const auto& unknown_fields = message.GetReflection()->GetUnknownFields(message);
    if (unknown_fields.empty()) return;
    status.Update(make_error(StatusCode::kUnimplemented,
                             "this version of varve does not know field_number={} of {}; use the "
                             "same release for the command and the nodes",
                             unknown_fields.field(0).number(), message.GetTypeName()));
  });
  return status;
}

}  // namespace varve::control
