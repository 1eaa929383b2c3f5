#include <absl/strings/escaping.h>

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// Committed bytes, written from the protocol's description and not from wire_format.h.
const std::string greeting_hex = "4e42444d4147494349484156454f50540003";
const std::string go_hex =
    "00000003"
    "49484156454f5054"
    "00000007"
    "0000000a"
    "000000046469736b0000";
const std::string disconnect_hex = "2560951300000002" + std::string(40, '0');

class ServerHandshakeTest : public testing::Test {
 protected:
  NbdConnection connect_socket() {
    return NbdConnection(*cluster_.run(cluster_.get_driver().connect(address_)));
  }
  // Returns what the server sends after its greeting and before it closes.
  std::string exchange_hex(const std::string& request_hex) {
    NbdConnection connection = connect_socket();
    cluster_.send_bytes(connection, to_bytes(absl::HexStringToBytes(request_hex)));
    const std::string reply_hex =
        absl::BytesToHexString(cluster_.receive_until_closed(connection).value());
    EXPECT_THAT(reply_hex, testing::StartsWith(greeting_hex));
    return reply_hex.substr(greeting_hex.size());
  }
  Result<std::vector<ClientHandshake::Reply>> exchange_option(NbdOption option,
                                                              const std::string& data_hex = "") {
    return cluster_.run(handshake_.exchange_option(
        option, Buffer::copy_from(to_bytes(absl::HexStringToBytes(data_hex)))));
  }

  const std::string address_ = NbdCluster::get_address(0);
  NbdCluster cluster_{1, {.max_connections = 4}};
  ClientHandshake handshake_ = cluster_.start_handshake(address_);
};

TEST_F(ServerHandshakeTest, MatchesCommittedBytesOfGo) {
  EXPECT_EQ(exchange_hex(go_hex + disconnect_hex),
            "0003e889045565a9"
            "00000007"
            "00000003"
            "0000000c"
            "0000"
            "0000000000100000"
            "0c6d"
            "0003e889045565a9"
            "00000007"
            "00000003"
            "0000000e"
            "0003"
            "000002000000100002000000"
            "0003e889045565a9"
            "00000007"
            "00000001"
            "00000000");
}

TEST_F(ServerHandshakeTest, MatchesCommittedBytesOfExtension) {
  const std::string attach_hex =
      "49484156454f5054"
      "56560001"
      "0000001c"
      "00000001"
      "00000001"
      "0000000000000001"
      "0000000000000009"
      "000000fa";
  const std::string request_hex = go_hex.substr(0, 8) + attach_hex + go_hex.substr(8);
  EXPECT_THAT(exchange_hex(request_hex + disconnect_hex), HasSubstr("00000007"
                                                                    "56560001"
                                                                    "00000010"
                                                                    "0000000000000001"
                                                                    "0000000000000009"));
  cluster_.get_disk().owner = MemoryOwner{2, 0};
  EXPECT_THAT(exchange_hex(request_hex), HasSubstr("00000007"
                                                   "d6560001"
                                                   "0000000b" +
                                                   absl::BytesToHexString("node2:10809")));
}

TEST_F(ServerHandshakeTest, ServesExportNameWithAndWithoutPadding) {
  const std::string option_hex = "49484156454f505400000001000000046469736b" + disconnect_hex;
  EXPECT_EQ(exchange_hex("00000003" + option_hex), "00000000001000000c6d");
  EXPECT_EQ(exchange_hex("00000001" + option_hex), "00000000001000000c6d" + std::string(248, '0'));
  EXPECT_EQ(exchange_hex("0000000349484156454f5054000000010000000178"), "");
}

TEST_F(ServerHandshakeTest, ClosesOnUnknownFlagsWrongMagicOversizedOptionAndAbort) {
  EXPECT_EQ(exchange_hex("00000007"), "");
  EXPECT_EQ(exchange_hex("00000003" + std::string(32, 'f')), "");
  EXPECT_THAT(exchange_hex("0000000349484156454f505400000007ffffffff"),
              HasSubstr("0000000780000009"));
  EXPECT_EQ(exchange_hex("0000000349484156454f50540000000200000000"),
            "0003e889045565a9000000020000000100000000");
  EXPECT_LT(cluster_.get_elapsed_time(), 1s);
}

TEST_F(ServerHandshakeTest, ClosesEveryTruncatedHandshakeAtTimeout) {
  for (size_t size = 2; size < go_hex.size(); size += 2) {
    const Duration start_time = cluster_.get_elapsed_time();
    EXPECT_EQ(exchange_hex(go_hex.substr(0, size)), "");
    EXPECT_NEAR((cluster_.get_elapsed_time() - start_time) / 1ms, 10'000, 100);
  }
}

TEST_F(ServerHandshakeTest, FurtherOptionsDoNotExtendTimeout) {
  while (cluster_.run(handshake_.ping_server()).ok() && cluster_.get_elapsed_time() < 1min) {
    cluster_.run_for(1s);
  }
  EXPECT_LT(cluster_.get_elapsed_time(), 12s);
}

TEST_F(ServerHandshakeTest, RefusesMalformedOptionsAndContinues) {
  constexpr StatusCode invalid = StatusCode::kInvalidArgument;
  const std::string zero_ids_hex(40, '0');
  const std::tuple<NbdOption, std::string, StatusCode, std::string> cases[] = {
      {NbdOption{77}, "0102", StatusCode::kUnimplemented, "option=77"},
      {NbdOption::list, "00", invalid, "length"},
      {NbdOption::structured_reply, "00", invalid, "length"},
      {NbdOption::set_meta_context, "0000000000000000", invalid, "structured replies"},
      {NbdOption::list_meta_context, "00000000ffffffff", invalid, "length"},
      {NbdOption::go, "", invalid, "length"},
      {NbdOption::go, "ffffffff6469736b0000", invalid, "length"},
      {NbdOption::info, "000000046469736bffff", invalid, "length"},
      {NbdOption::go, "00001001" + std::string(2 * 4097, '6') + "0000", invalid, "size=4097"},
      {NbdOption::go, "00000001780000", StatusCode::kNotFound, "name=x"},
      {NbdOption::info, "0000000200ff0000", StatusCode::kNotFound, "name"},
      {NbdOption::start_tls, "", StatusCode::kPermissionDenied, "no TLS"},
      {NbdOption::varve_attach, "0000000200000000", StatusCode::kUnimplemented, "version=2"},
      {NbdOption::varve_attach, "00000001", invalid, "length"},
      {NbdOption::varve_attach, "0000000100000004" + zero_ids_hex, invalid, "flags=0x4"},
      {NbdOption::varve_attach, "00000001000000001" + zero_ids_hex.substr(1), invalid, "together"},
  };
  for (const auto& [option, data_hex, expected_code, expected_text] : cases) {
    EXPECT_THAT(exchange_option(option, data_hex), HasError(expected_code, expected_text));
  }
  EXPECT_OK(exchange_option(NbdOption::go, "000000046469736b0000"));
}

TEST_F(ServerHandshakeTest, ListsAndDescribesWithoutAcquiring) {
  cluster_.get_exports().add_disk("odd", 1000).info.allows_multiple_connections = true;
  EXPECT_THAT(*cluster_.run(handshake_.list_exports()), ElementsAre("disk", "odd"));
  EXPECT_THAT(*cluster_.run(handshake_.list_servers()), SizeIs(NbdCluster::node_count));
  EXPECT_THAT(*exchange_option(NbdOption::list_meta_context, "0000000000000000"), SizeIs(1));
  const exports::ExportInfo info = *cluster_.run(handshake_.describe_export("odd"));
  EXPECT_EQ(info.size_bytes, 1000);
  EXPECT_TRUE(info.allows_multiple_connections);
  EXPECT_EQ(cluster_.get_exports().attach_call_count, 0);
}

TEST_F(ServerHandshakeTest, LimitsConnectionsUntilOneCloses) {
  std::vector<std::unique_ptr<NbdClient>> clients(3);
  for (auto& client : clients) client = cluster_.connect(address_);
  EXPECT_THAT(cluster_.try_connect(address_, "disk"), HasError(StatusCode::kUnavailable, ""));
  clients.pop_back();
  cluster_.run_for(10ms);
  EXPECT_OK(cluster_.try_connect(address_, "disk"));
}

TEST_F(ServerHandshakeTest, SpreadsDisksOverThreadsAndFollowsThem) {
  std::set<uint32_t> thread_indexes;
  for (const char* name : {"first", "second"}) {
    const MemoryDisk& disk = cluster_.get_exports().add_disk(name, block_size);
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_OK(cluster_.run(cluster_.connect(address_, name)->read(0, 1)));
    }
    thread_indexes.insert(disk.owner->thread_index);
  }
  EXPECT_THAT(thread_indexes, ElementsAre(0, 1));
}

TEST_F(ServerHandshakeTest, WaitsThroughTakeoverUpToAttachTimeout) {
  cluster_.get_disk().owner = MemoryOwner{1, 0};
  cluster_.get_host(1).kill();
  cluster_.get_exports().takeover_delay = 2min;
  EXPECT_THAT(cluster_.try_connect(address_, "disk"),
              HasError(StatusCode::kUnavailable, "after 60000 ms"));
  cluster_.get_exports().takeover_delay = 30s;
  EXPECT_OK(cluster_.try_connect(address_, "disk"));
}

TEST_F(ServerHandshakeTest, ContinuesAfterAnOversizedOption) {
  const std::string data_hex(2 * (nbd_max_option_size + 1), '0');
  EXPECT_THAT(exchange_option(NbdOption{99}, data_hex),
              HasError(StatusCode::kInvalidArgument, "above max_length"));
  EXPECT_OK(cluster_.run(handshake_.describe_export("disk")));
}

}  // namespace
}  // namespace varve::nbd
