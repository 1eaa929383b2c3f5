#include "gateway/client_floor.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::gateway {

exports::Floor SharedFloor::get_floor() const {
  const std::scoped_lock lock(mutex_);
  return {get_time(), checksum_};
}

void SharedFloor::raise(const exports::Floor& floor) {
  if (floor.time <= get_time()) return;
  const std::scoped_lock lock(mutex_);
  if (floor.time <= get_time()) return;
  checksum_ = floor.checksum;
  time_.store(floor.time, std::memory_order_release);
}

void ClientFloors::set_recovering(bool is_recovering) {
  is_recovering_ = is_recovering && is_rule_enforced("gateway.refresh_waits_for_recovery");
  for (auto& [origin, client] : clients_) client.changed.notify_all();
}

void ClientFloors::add_former_disk(const std::string& origin, FloorReader read_floor) {
  if (!is_rule_enforced("gateway.refresh_reads_former_disks")) return;
  Client& client = clients_[origin];
  client.former_disk_readers.push_back(std::move(read_floor));
  ++client.unread_former_disk_count;
}

void ClientFloors::retain_idle_client(const std::string& origin) {
  clients_.at(origin).idle_number = ++last_idle_number_;
  idle_origins_[last_idle_number_] = origin;
  if (idle_origins_.size() > max_idle_client_count)
    clients_.erase(idle_origins_.extract(idle_origins_.begin()).mapped());
}

Task<> ClientFloors::read_former_disk(Client& client, FloorReader read_floor) {
  client.floor.raise(co_await read_floor());
  --client.unread_former_disk_count;
  if (--client.pending_read_count == 0) client.changed.notify_all();
}

FloorMember::FloorMember(ClientFloors& floors, std::string origin, FloorReader read_floor)
    : floors_(floors),
      origin_(std::move(origin)),
      client_(floors.clients_[origin_]),
      read_floor_(std::move(read_floor)) {
  floors.idle_origins_.erase(client_.idle_number);
  ++client_.member_count;
  unread_entry_ = client_.unread_members.insert(client_.unread_members.end(), this);
}

FloorMember::~FloorMember() {
  tasks_.cancel_all();
  remove_unread_entry();
  finish_read();
  if (--client_.member_count == 0) floors_.retain_idle_client(origin_);
}

// The owner stamps no write below the last timestamp of this member's own disk.
bool FloorMember::try_skip_first_refresh() {
  const auto is_other = [this](const FloorMember* member) { return member != this; };
  is_refreshed_ = (!floors_.is_recovering_ && client_.unread_former_disk_count == 0 &&
                   std::ranges::none_of(client_.unread_members, is_other)) ||
                  !is_rule_enforced("gateway.first_write_waits_for_refresh");
  return is_refreshed_;
}

// A round that began earlier may have read a disk before the client moved to this gateway.
Task<> FloorMember::wait_for_refresh() {
  const uint64_t round = client_.started_round + 1;
  while (!try_skip_refresh()) {
    const uint64_t completed_round =
        client_.started_round - (client_.pending_read_count > 0 ? 1 : 0);
    if (completed_round >= round) {
      is_refreshed_ = true;
    } else if (client_.pending_read_count == 0 && !floors_.is_recovering_) {
      start_round();
    } else {
      co_await client_.changed.wait();
    }
  }
}

void FloorMember::start_round() {
  ++client_.started_round;
  client_.pending_read_count = client_.unread_members.size() + client_.former_disk_readers.size();
  for (FloorReader& read_floor : std::exchange(client_.former_disk_readers, {}))
    client_.tasks.spawn(ClientFloors::read_former_disk(client_, std::move(read_floor)));
  for (FloorMember* member : client_.unread_members) member->tasks_.spawn(member->read_own_floor());
}

Task<> FloorMember::read_own_floor() {
  has_pending_read_ = true;
  client_.floor.raise(co_await read_floor_());
  finish_read();
}

void FloorMember::finish_read() {
  if (std::exchange(has_pending_read_, false) && --client_.pending_read_count == 0)
    client_.changed.notify_all();
}

// The reply covers all earlier writes of the disk, and the later ones pass through this member.
void FloorMember::record_write_reply(const exports::Floor& floor) {
  if (is_rule_enforced("gateway.reply_raises_floor")) client_.floor.raise(floor);
  owner_time_ = std::max(owner_time_, floor.time);
  remove_unread_entry();
}

void FloorMember::remove_unread_entry() {
  if (unread_entry_) client_.unread_members.erase(*unread_entry_);
  unread_entry_.reset();
}

}  // namespace varve::gateway
