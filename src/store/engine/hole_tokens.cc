#include "store/engine/hole_tokens.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

FileKind get_token_kind(size_t directory_index) {
  return directory_index == 0 ? FileKind::known_hole_token : FileKind::hole_token;
}

}  // namespace

Task<Status> HoleTokens::load() {
  tokens_.resize(files_.get_directory_count());
  file_numbers_.resize(tokens_.size());
  if (tokens_.size() == 1) co_return Status();
  for (size_t index = 0; index < tokens_.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(file_numbers_[index],
                              co_await files_.list_directory(get_token_kind(index), index));
    // A directory gets holes only while it has a single token, so any of several will do.
    const auto token = std::ranges::find_first_of(file_numbers_[index], file_numbers_.front());
    if (index > 0 && token != file_numbers_[index].end()) tokens_[index] = *token;
  }
  co_return Status();
}

std::set<size_t> HoleTokens::list_unknown_directories() const {
  std::set<size_t> indexes;
  for (size_t index = 0; index < tokens_.size(); ++index) {
    if (!are_holes_known(index)) indexes.insert(index);
  }
  return indexes;
}

// The former token stays until both directories have the new one, so a crash leaves a shared token.
Task<Status> HoleTokens::replace_token(size_t directory_index) {
  if (directory_index == 0) co_return Status();
  if (are_holes_known(directory_index) && !is_rule_enforced("store.hole_follows_new_token"))
    co_return Status();
  const uint64_t token = static_cast<uint32_t>(Runtime::get_current().get_random());
  for (const size_t index : {size_t{0}, directory_index})
    VARVE_CO_RETURN_IF_ERROR(co_await create_token(token, index));
  tokens_[directory_index] = token;
  for (const size_t index : {directory_index, size_t{0}}) {
    for (const uint64_t number : std::vector(file_numbers_[index])) {
      if (index == 0 ? std::ranges::count(tokens_, number) > 0 : number == token) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await files_.remove_file(get_token_kind(index), number, index));
      std::erase(file_numbers_[index], number);
    }
  }
  co_return co_await files_.sync_directory(directory_index);
}

Task<Status> HoleTokens::create_token(uint64_t token, size_t directory_index) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await files_.create_file(get_token_kind(directory_index), token, directory_index));
  file_numbers_[directory_index].push_back(token);
  co_return co_await files_.sync_directory(directory_index);
}

}  // namespace varve::store
