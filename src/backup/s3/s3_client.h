#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace varve::backup {

// Nothing is discovered: the endpoint and the credential are always explicit.
struct S3Options {
  std::string endpoint;  // http[s]://HOST[:PORT]. Requests use the path style.
  std::string region = "us-east-1";
  std::string bucket;
  std::string prefix;  // Of every key; empty, or ends with a slash.
  std::string access_key;
  std::string secret_key;
  std::string ca_path;  // Empty selects the host's certificates.
};

struct S3Request {
  std::string method;
  std::string key;  // With the prefix. Empty for a request about the bucket.
  // libcurl 7.88 signs the query as it is sent, so it must be sorted, as a map is.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  Buffer body;
};

struct S3Response {
  long status_code = 0;
  std::map<std::string, std::string> headers;  // The names are lowercase.
  Buffer body;
};

// Sends requests that libcurl signs with SigV4, on threads that each keep one connection.
// Thread: one event loop, which outlives the client.
class S3Client {
 public:
  S3Client(Runtime& runtime, S3Options options);
  // Aborts the requests in progress, which takes up to a second.
  ~S3Client();

  const S3Options& get_options() const { return options_; }
  // Fails only if no complete response has arrived.
  Task<Result<S3Response>> send_request(S3Request request);

 private:
  struct Job {
    S3Request request;
    Future<Result<S3Response>> response;
  };

  void run_jobs();

  Runtime& runtime_;
  const S3Options options_;
  std::mutex mutex_;
  std::condition_variable has_job_;
  std::deque<Job> jobs_;
  size_t idle_thread_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace varve::backup
