#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "exports/floor.h"
#include "runtime/task_group.h"

// The gateway's side of floors (docs/groups.md).
namespace varve::gateway {

// The highest floor that the owners have reported to one client process. Thread: any.
class SharedFloor {
 public:
  // Takes no lock, for the test that precedes each write.
  WallTime get_time() const { return time_.load(std::memory_order_acquire); }
  exports::Floor get_floor() const;
  void raise(const exports::Floor& floor);

 private:
  mutable std::mutex mutex_;
  std::atomic<WallTime> time_;
  uint64_t checksum_ = 0;
};

// Returns the last timestamp of a disk, waiting while that is unavailable. Returns the zero floor
// if the client can no longer use the disk, or if its owner has no floors.
using FloorReader = std::function<Task<exports::Floor>()>;

class FloorMember;

// The floors of all client processes. It outlives their members. Thread: one event loop.
class ClientFloors {
 public:
  // Beyond this, the process that has been without a session for the longest loses its floor.
  static constexpr size_t max_idle_client_count = 4096;

  // While sessions of a former gateway are still being resumed, a client's members are not all
  // known, so no refresh starts.
  void set_recovering(bool is_recovering);
  // For a disk that the client had open at a former gateway, and may reopen after it has written to
  // another. The client's next refresh calls read_floor, once.
  void add_former_disk(const std::string& origin, FloorReader read_floor);

 private:
  friend class FloorMember;

  // A refresh runs in rounds, each of which reads the disks of all unread_members. Invariant: floor
  // is at least the timestamp of each acknowledged write of every other member.
  struct Client {
    SharedFloor floor;
    size_t member_count = 0;
    std::list<FloorMember*> unread_members;
    uint64_t started_round = 0;
    size_t pending_read_count = 0;                 // Of started_round.
    std::vector<FloorReader> former_disk_readers;  // Those that no round has called.
    size_t unread_former_disk_count = 0;
    uint64_t idle_number = 0;  // Orders the clients without members by the end of their last one.
    Condition changed;
    TaskGroup tasks;
  };

  // A process can close its last disk and open another, so its floor outlasts its members.
  void retain_idle_client(const std::string& origin);
  static Task<> read_former_disk(Client& client, FloorReader read_floor);

  std::map<std::string, Client> clients_;         // By origin.
  std::map<uint64_t, std::string> idle_origins_;  // By idle_number.
  uint64_t last_idle_number_ = 0;
  bool is_recovering_ = false;
};

// One writable session of a client process. Thread: that of its ClientFloors.
class FloorMember {
 public:
  FloorMember(ClientFloors& floors, std::string origin, FloorReader read_floor);
  FloorMember(const FloorMember&) = delete;
  ~FloorMember();

  // The session's first write waits for a refresh, because the client may have written to its other
  // disks through another gateway process. Returns false if that needs wait_for_refresh.
  bool try_skip_refresh() { return is_refreshed_ || try_skip_first_refresh(); }
  Task<> wait_for_refresh();

  // Returns the floor to send before the next write, unless the owner already has it.
  std::optional<exports::Floor> take_floor_to_send() {
    if (client_.floor.get_time() <= owner_time_) return std::nullopt;
    const exports::Floor floor = client_.floor.get_floor();
    owner_time_ = floor.time;
    return floor;
  }
  // A new connection may lead to a new owner.
  void forget_sent_floor() { owner_time_ = WallTime::min(); }
  // Precedes the reply to the client.
  void record_write_reply(const exports::Floor& floor);

 private:
  bool try_skip_first_refresh();
  void start_round();
  Task<> read_own_floor();
  void finish_read();
  void remove_unread_entry();

  ClientFloors& floors_;
  const std::string origin_;
  ClientFloors::Client& client_;
  const FloorReader read_floor_;
  std::optional<std::list<FloorMember*>::iterator> unread_entry_;
  bool is_refreshed_ = false;
  bool has_pending_read_ = false;
  WallTime owner_time_ = WallTime::min();  // The owner stamps no later write below this.
  TaskGroup tasks_;
};

}  // namespace varve::gateway
