#pragma once

#include "backup/bucket.h"
#include "backup/s3/s3_client.h"

namespace varve::backup {

// A Bucket on an S3 server. It repeats a request for a few seconds after a transient error.
class S3Bucket : public Bucket {
 public:
  S3Bucket(Runtime& runtime, S3Options options) : client_(runtime, std::move(options)) {}

  std::string get_location() const override {
    return client_.get_options().bucket + "/" + client_.get_options().prefix;
  }
  Task<Result<std::string>> put_object(std::string key, Buffer contents,
                                       PutOptions options) override;
  Task<Result<Buffer>> get_object(ObjectId id, std::optional<ByteRange> range) override;
  Task<Result<VersionListing>> list_versions(std::string prefix, std::string after_key) override;
  Task<Status> delete_version(ObjectId id) override;
  Task<Result<WallTime>> get_lock_end_time(ObjectId id) override;
  Task<Status> extend_lock(ObjectId id, WallTime end_time) override;

 private:
  S3Request make_request(std::string method, const ObjectId& id) const;
  // Converts an HTTP error to a Status.
  Task<Result<S3Response>> send_request(S3Request request);

  S3Client client_;
};

}  // namespace varve::backup
