#include "store/pack/pack_format.h"

#include <absl/strings/escaping.h>

#include "store/mark.h"
#include "store/object_encoding.h"
#include "store/pack/index_format.h"
#include "store/pack/pack_table.h"
#include "store/record_key.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr PackId pack_id{7};

std::string format_hex(ByteSpan bytes) {
  return absl::BytesToHexString(std::string(to_string_view(bytes)));
}

// Expects is_accepted() for bytes, and its negation after each flip of one of their bits.
template <typename Function>
void expect_bit_flips_are_detected(MutableByteSpan bytes, Function is_accepted) {
  ASSERT_TRUE(is_accepted());
  for (size_t bit_index = 0; bit_index < bytes.size() * 8; ++bit_index) {
    const auto mask = static_cast<std::byte>(1U << (bit_index % 8));
    bytes[bit_index / 8] ^= mask;
    ASSERT_FALSE(is_accepted()) << "bit_index=" << bit_index;
    bytes[bit_index / 8] ^= mask;
  }
}

Hash make_test_hash() { return compute_hash(to_bytes("abc")); }

Buffer make_extent(ExtentKind kind, const PackEntry& entry, uint32_t version = 1) {
  Buffer extent = Buffer::allocate_zeroed(io_alignment);
  const ExtentHeader header{.version = version,
                            .salt = StoreId{0x1122334455667788},
                            .pack_id = pack_id,
                            .kind = kind,
                            .offset = 8192,
                            .size = io_alignment};
  encode_extent_directory(header, std::span(&entry, 1), extent.get_span());
  return extent;
}

bool has_valid_directory(ByteSpan header_bytes, ByteSpan extent) {
  const auto header = decode_extent_header(header_bytes, pack_id);
  return header && decode_extent_entries(*header, extent);
}

// Changes bytes[0, 5) by a multiple of the CRC32C polynomial.
void change_without_changing_crc(MutableByteSpan bytes) {
  constexpr std::array<uint8_t, 5> polynomial{0xf1, 0x76, 0xec, 0x05, 0x01};
  for (size_t index = 0; index < polynomial.size(); ++index) {
    bytes[index] ^= std::byte{polynomial[index]};
  }
}

TEST(PackFormatTest, OnlyAKeyedChecksumDetectsForgedEntries) {
  for (const uint32_t version : {1U, keyed_extent_version}) {
    const Buffer extent = make_extent(ExtentKind::data, {make_test_hash(), 8192 + 88, 3}, version);
    ASSERT_TRUE(has_valid_directory(extent, extent));
    change_without_changing_crc(extent.get_span().subspan(sizeof(ExtentHeader)));
    EXPECT_EQ(has_valid_directory(extent, extent), version == 1);
  }
}

TEST(IndexFormatTest, OnlyAKeyedChecksumDetectsAForgedPage) {
  for (const ChecksumKey key : {ChecksumKey{}, ChecksumKey{9}}) {
    std::vector<IndexEntry> entries{{make_test_hash(), {pack_id, 1, 88, 3}}};
    const Buffer page = Buffer::allocate(index_page_size);
    encode_index_page(RunId{5}, key, 2, entries, page.get_span());
    ASSERT_OK(decode_index_page(RunId{5}, key, 2, page, entries));
    EXPECT_FALSE(decode_index_page(RunId{5}, ChecksumKey{8}, 2, page, entries).ok());
    change_without_changing_crc(page.get_span().subspan(16));
    EXPECT_EQ(decode_index_page(RunId{5}, key, 2, page, entries).ok(), key == ChecksumKey{});
  }
}

TEST(PackFormatTest, EncodesARecord) {
  EncodedObject object{make_test_hash(), Buffer::copy_from(to_bytes("abc")), 3};
  object.checksum = compute_object_checksum(object);
  const Buffer record = Buffer::allocate(get_record_size(3));
  encode_record(object, record.data());
  EXPECT_EQ(format_hex(record), "03000000d591a157616263");
  EXPECT_EQ(decode_record(object.hash, record).value().checksum, object.checksum);
  EXPECT_FALSE(decode_record(compute_hash({}), record));
  EXPECT_FALSE(decode_record(object.hash, record.slice(0, 7)));
  expect_bit_flips_are_detected(record.get_span(),
                                [&] { return decode_record(object.hash, record).has_value(); });
}

TEST(PackFormatTest, EncodesADataExtent) {
  const Buffer extent = make_extent(ExtentKind::data, {make_test_hash(), 8192 + 88, 3});
  const MutableByteSpan directory = extent.get_span().first(get_max_directory_size(1));
  EXPECT_EQ(format_hex(directory),
            "5652504b010000008877665544332211070000000100000000200000001000000000000001000000"
            "3cf395093e2175eaba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
            "5820000003000000");
  EXPECT_FALSE(decode_extent_header(extent, get_next(pack_id)));
  expect_bit_flips_are_detected(directory, [&] { return has_valid_directory(extent, extent); });
}

TEST(PackFormatTest, EncodesAFooter) {
  const Buffer footer = make_extent(ExtentKind::footer, {make_test_hash(), 88, 3});
  const MutableByteSpan header = footer.get_span().last(sizeof(ExtentHeader));
  EXPECT_EQ(format_hex(header),
            "5652504b010000008877665544332211070000000200000000200000001000000000000001000000"
            "8170ce348f6a689a");
  const auto is_accepted = [&] { return has_valid_directory(header, footer); };
  expect_bit_flips_are_detected(header, is_accepted);
  expect_bit_flips_are_detected(footer.get_span().first(sizeof(PackEntry)), is_accepted);
}

TEST(PackFormatTest, Version2AbbreviatesTheLocatorsOfOneStripe) {
  const auto make_locator = [](uint64_t nonce, FragmentIndex index) {
    return PackEntry{
        encode_locator_key(make_test_hash(), {{{0x01020304, nonce, 0xabc}, index}, 0xfffff, 4096}),
        PackEntry::key_only_offset};
  };
  const std::vector<PackEntry> entries{{make_test_hash(), 8192 + 208, 3},
                                       make_locator(5, 0),
                                       make_locator(5, 15),
                                       make_locator(6, 15)};
  for (const uint32_t version : {1U, keyed_extent_version}) {
    const Buffer extent = Buffer::allocate_zeroed(io_alignment);
    encode_extent_directory({.version = version,
                             .pack_id = pack_id,
                             .kind = ExtentKind::data,
                             .offset = 8192,
                             .size = io_alignment},
                            entries, extent.get_span());
    EXPECT_EQ(decode_extent_entries(decode_extent_header(extent, pack_id).value(), extent),
              entries);
    const MutableByteSpan directory =
        extent.get_span().first(compute_directory_size(version, entries));
    expect_bit_flips_are_detected(directory, [&] { return has_valid_directory(extent, extent); });
    EXPECT_FALSE(has_valid_directory(extent, directory.first(directory.size() - 1)));
    if (version == 1) continue;
    EXPECT_EQ(format_hex(directory.subspan(sizeof(ExtentHeader))),
              "01ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015add0200000030000"
              "02ba7816bf8f01cfea414140de5dae2223050000000000bc0a04030201ffffffff"
              "f3ba7816bf8f01cfea414140de5dae2223ffffffff"
              "02ba7816bf8f01cfea414140de5dae2223060000000000bcfa04030201ffffffff");
  }
}

TEST(PackFormatTest, RejectsARecordOutsideItsExtent) {
  for (const uint32_t offset : {0U, 8192U, 8192U + 4090, UINT32_MAX}) {
    const Buffer extent = make_extent(ExtentKind::data, {make_test_hash(), offset, 3});
    EXPECT_FALSE(has_valid_directory(extent, extent)) << "offset=" << offset;
  }
}

TEST(IndexFormatTest, EncodesAPage) {
  const std::vector<IndexEntry> entries{{make_test_hash(), {pack_id, 1, 88, 3}}};
  const Buffer page = Buffer::allocate(index_page_size);
  encode_index_page(RunId{5}, {}, 2, entries, page.get_span());
  EXPECT_EQ(format_hex(page.slice(0, 64)),
            "ebe18050050000000200000001000000ba7816bf8f01cfea414140de5dae2223b00361a396177a9c"
            "b410ff61f20015ad07000000010000005800000003000000");
  std::vector<IndexEntry> decoded;
  EXPECT_FALSE(decode_index_page(RunId{6}, {}, 2, page, decoded).ok());
  EXPECT_FALSE(decode_index_page(RunId{5}, {}, 3, page, decoded).ok());
  expect_bit_flips_are_detected(
      page.get_span(), [&] { return decode_index_page(RunId{5}, {}, 2, page, decoded).ok(); });
  EXPECT_EQ(decoded, entries);
}

TEST(IndexFormatTest, EncodesAManifestInAnEnvelope) {
  const Manifest manifest{16, pack_id, {{RunId{5}, 15, 0, 2, 0xaabbccdd, 100}}};
  const Buffer envelope = encode_envelope(FileKind::manifest, encode_manifest(manifest));
  const MutableByteSpan used_bytes = envelope.get_span().first(52);
  EXPECT_EQ(format_hex(used_bytes),
            "565253540100000003000000200000001000000007000000050000000f00000002000000ddccbbaa"
            "64000000000000007ba8d56a");
  EXPECT_EQ(decode_manifest(decode_envelope(FileKind::manifest, envelope).value()).value(),
            manifest);
  EXPECT_FALSE(decode_envelope(FileKind::table, envelope).ok());
  expect_bit_flips_are_detected(used_bytes,
                                [&] { return decode_envelope(FileKind::manifest, envelope).ok(); });
}

TEST(IndexFormatTest, EncodesPackStates) {
  PackState pack{.object_count = 3, .live_count = 2, .file_size = 8192, .live_bytes = 200};
  pack.deleted.insert(1, 3);
  const Buffer payload = encode_pack_states({{pack_id, pack}});
  EXPECT_EQ(format_hex(payload),
            "070000000300000002000000010000000020000000000000c8000000000000000200000000000000");
  EXPECT_TRUE(decode_pack_states(payload).value().at(pack_id).deleted.contains(1));
  EXPECT_FALSE(decode_pack_states(payload.slice(0, payload.size() - 1)).ok());
}

TEST(MarkTest, KeepsThePartitionAndDependsOnTheEpoch) {
  const Mark mark = compute_mark(make_test_hash(), GcEpoch{1});
  EXPECT_EQ(format_hex(get_object_bytes(mark)), "2de13a88b43a7fba");
  EXPECT_EQ(get_partition(mark), 0xba7);
  EXPECT_NE(mark, compute_mark(make_test_hash(), GcEpoch{2}));
}

}  // namespace
}  // namespace varve::store
