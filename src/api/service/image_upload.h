#pragma once

#include "api/service/handler_table.h"

// Fills a hidden staging disk from the body of a request. The image then appears atomically, as a
// copy of that disk's state. The cluster purges the staging disk of a node that has failed.
namespace varve::api {

Task<Result<Plan>> plan_upload(const Call& call, const v1::UploadImageRequest& request);
// For the staging disk that plan_upload creates for call.
admin::Change make_staging_disk_deletion(const Call& call);
// Reads the body instead, and returns what Plan::body_digest would be.
Task<Result<std::string>> compute_body_digest(const Call& call);

}  // namespace varve::api
