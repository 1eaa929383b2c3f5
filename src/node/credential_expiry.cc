#include "node/credential_expiry.h"

#include "base/metrics.h"
#include "rpc/certificate_authority.h"

namespace varve::node {

Result<WallTime> export_credential_expiry(const ClusterConfig& config) {
  WallTime expiry_time = WallTime::max();
  if (config.is_plaintext) return expiry_time;
  for (const Path& directory : {config.credentials_directory, config.etcd_credentials_directory}) {
    if (directory.empty()) continue;
    VARVE_ASSIGN_OR_RETURN(const WallTime time, rpc::read_expiry_time(get_tls_files(directory)));
    expiry_time = std::min(expiry_time, time);
  }
  get_gauge("varve_credential_expiry_timestamp_seconds",
            "When the first certificate that this process loaded expires")
      .Set(expiry_time.time_since_epoch() / 1.0s);
  return expiry_time;
}

}  // namespace varve::node
