#pragma once

#include <google/protobuf/message.h>

#include "meta/cluster/cluster_version.h"

// Nodes of the versions 2 and 3 ignore the fields of a request that they do not know, so a client
// must not send them such a request. Later nodes refuse it themselves.
namespace varve::control {

// The oldest release that knows every field of a request.
struct RequiredRelease {
  meta::ClusterVersion version = meta::ClusterVersion::v2;  // The newest that it supports.
  std::string field_name = {};  // Of a field that no older release knows.
};

// request is an admin::Query or an admin::Change.
RequiredRelease find_required_release(const google::protobuf::Message& request);
// Returns kUnimplemented if request has a field that this release does not know.
Status check_fields_are_known(const google::protobuf::Message& request);

}  // namespace varve::control
