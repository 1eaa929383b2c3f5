"""A hypervisor and its guest's virtio-blk driver in one, for a vhost-user socket."""

import mmap
import os
import select
import socket
import struct

from local_cluster import TIMEOUT

READ, WRITE, FLUSH, GET_ID, DISCARD, WRITE_ZEROES = 0, 1, 4, 8, 11, 13
OK, IO_ERROR, UNSUPPORTED = range(3)
(GET_FEATURES, SET_FEATURES, SET_MEMORY_TABLE, SET_LOG_BASE, SET_QUEUE_SIZE, SET_QUEUE_ADDRESSES,
 GET_QUEUE_BASE, SET_QUEUE_KICK, SET_QUEUE_CALL, SET_QUEUE_ERROR, SET_PROTOCOL_FEATURES,
 SET_QUEUE_ENABLED, SET_BACK_END_CHANNEL, GET_CONFIG, GET_INFLIGHT_FILE,
 SET_INFLIGHT_FILE) = 1, 2, 5, 6, 8, 9, 11, 12, 13, 14, 16, 18, 21, 24, 31, 32
FEATURES = 1 << 32 | 1 << 30
FEATURE_LOG_ALL = 1 << 26
FEATURE_ANY_LAYOUT = 1 << 27
PROTOCOL_FEATURES = 1 | 1 << 1 | 1 << 3 | 1 << 5 | 1 << 9 | 1 << 12
HAS_NEXT, IS_WRITABLE = 1, 2

PAGE_SIZE = 4096
QUEUE_SIZE = 128
# Each queue has this many requests, with four descriptors and one buffer each.
SLOT_COUNT = QUEUE_SIZE // 4
MAX_DATA_SIZE = 256 * 1024
SLOT_SIZE = PAGE_SIZE + MAX_DATA_SIZE
QUEUE_MEMORY_SIZE = 3 * PAGE_SIZE + SLOT_COUNT * SLOT_SIZE
HYPERVISOR_ADDRESS = 0x7f00_0000_0000


def create_file(size):
    descriptor = os.memfd_create("vhost-test")
    os.ftruncate(descriptor, size)
    return descriptor


class Queue:
    """A request's data is split into two descriptors, at an odd offset."""

    def __init__(self, memory, index):
        self.index = index
        self.table, self.available_ring, self.used_ring, self._slots = (
            index * QUEUE_MEMORY_SIZE + page * PAGE_SIZE for page in range(4))
        self.kick, self.call, self.error = (os.eventfd(0, os.EFD_NONBLOCK) for _ in range(3))
        self.pending_sizes = {}
        self._memory = memory
        self._fields = memoryview(memory).cast("H")
        self._next_used_index = 0

    def get_data_address(self, slot):
        return self._slots + slot * SLOT_SIZE + PAGE_SIZE

    def submit(self, command, offset=0, data=b"", read_size=0):
        """Returns the request's slot."""
        slot = min(set(range(SLOT_COUNT)) - self.pending_sizes.keys())
        self.pending_sizes[slot] = read_size
        address = self.get_data_address(slot)
        header_address = address - PAGE_SIZE
        struct.pack_into("<IIQB", self._memory, header_address, command, 0, offset // 512, 0xff)
        self._memory[address:address + len(data)] = data
        size = read_size or len(data)
        flags = HAS_NEXT | (IS_WRITABLE if read_size else 0)
        self.publish(4 * slot, [(header_address, 16, HAS_NEXT), (address, size // 3, flags),
                                (address + size // 3, size - size // 3, flags),
                                (header_address + 16, 1, IS_WRITABLE)])
        return slot

    def publish(self, head, descriptors):
        for index, descriptor in enumerate(descriptors, head):
            struct.pack_into("<QIHH", self._memory, self.table + 16 * index, *descriptor, index + 1)
        index = self._fields[self.available_ring // 2 + 1]
        self._fields[self.available_ring // 2 + 2 + index % QUEUE_SIZE] = head
        self._fields[self.available_ring // 2 + 1] = (index + 1) % 65536
        os.eventfd_write(self.kick, 1)

    def take_completions(self):
        """Returns the slot, status and data of each."""
        completions = []
        while self._next_used_index != self._fields[self.used_ring // 2 + 1]:
            head, _ = struct.unpack_from(
                "<II", self._memory, self.used_ring + 4 + self._next_used_index % QUEUE_SIZE * 8)
            self._next_used_index = (self._next_used_index + 1) % 65536
            address = self.get_data_address(head // 4)
            completions.append((head // 4, self._memory[address - PAGE_SIZE + 16],
                                self._memory[address:address + self.pending_sizes.pop(head // 4)]))
        return completions


class VhostClient:
    """Like QEMU, it keeps its memory and the inflight region when it connects again."""

    def __init__(self, path, queue_count=1, features=FEATURES):
        self._path = path
        self._features = features
        self.memory_file = create_file(queue_count * QUEUE_MEMORY_SIZE)
        self._inflight = None
        self.memory = mmap.mmap(self.memory_file, 0)
        self.queues = [Queue(self.memory, index) for index in range(queue_count)]
        self.connect()
        self.size_bytes = self.fetch_size()
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.socket.close()

    def connect(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(TIMEOUT)
        self.socket.connect(self._path)
        self.call(GET_FEATURES)
        self.call(SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        self.channel, peer = socket.socketpair()
        self.channel.settimeout(TIMEOUT)
        with peer:
            self.call(SET_BACK_END_CHANNEL, descriptors=[peer.fileno()])

    def call(self, message_type, payload=b"", descriptors=()):
        """Returns the payload and the descriptors of the reply, or of the acknowledgement."""
        header = struct.pack("<III", message_type, 1 | 8, len(payload))
        socket.send_fds(self.socket, [header + payload], descriptors)
        reply, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not reply:
            raise ConnectionError("the gateway has closed the connection")
        assert struct.unpack_from("<III", reply) == (message_type, 1 | 4, len(reply) - 12)
        return reply[12:], descriptors

    def fetch_size(self):
        config, _ = self.call(GET_CONFIG, struct.pack("<III", 0, 60, 0) + bytes(60))
        return 512 * struct.unpack_from("<Q", config, 12)[0]

    def start(self, is_logged=False):
        """Returns the dirty log. Like QEMU, it sets that after the queues have started."""
        self.call(SET_FEATURES,
                  struct.pack("<Q", self._features | is_logged * FEATURE_LOG_ALL))
        if self._inflight is None:
            self._inflight = self.call(
                GET_INFLIGHT_FILE, struct.pack("<QQHH4x", 0, 0, len(self.queues), QUEUE_SIZE))
        self.call(SET_INFLIGHT_FILE, *self._inflight)
        self.set_memory_table()
        for queue in self.queues:
            self.call(SET_QUEUE_SIZE, struct.pack("<II", queue.index, QUEUE_SIZE))
            self._set_addresses(queue, is_logged)
            for message_type, event in [(SET_QUEUE_CALL, queue.call),
                                        (SET_QUEUE_ERROR, queue.error),
                                        (SET_QUEUE_KICK, queue.kick)]:
                self.call(message_type, struct.pack("<Q", queue.index), [event])
            self.call(SET_QUEUE_ENABLED, struct.pack("<II", queue.index, 1))
        return self.set_log() if is_logged else None

    def stop(self):
        """Returns the next index of each available ring."""
        return [struct.unpack("<II", self.call(GET_QUEUE_BASE, struct.pack("<II", index, 0))[0])[1]
                for index in range(len(self.queues))]

    def migrate(self, path):
        """Continues on another host, which has the memory but not the inflight region."""
        self.socket.close()
        self._path, self._inflight = path, None
        self.connect()
        self.start()

    def set_memory_table(self):
        self.call(SET_MEMORY_TABLE,
                  struct.pack("<IIQQQQ", 1, 0, 0, len(self.memory), HYPERVISOR_ADDRESS, 0),
                  [self.memory_file])

    def _set_addresses(self, queue, is_logged):
        addresses = (HYPERVISOR_ADDRESS + address
                     for address in (queue.table, queue.used_ring, queue.available_ring))
        self.call(SET_QUEUE_ADDRESSES,
                  struct.pack("<IIQQQQ", queue.index, is_logged, *addresses, queue.used_ring))

    def set_log(self):
        size = len(self.memory) // PAGE_SIZE // 8 + 1
        log_file = create_file(size)
        self.call(SET_LOG_BASE, struct.pack("<QQ", size, 0), [log_file])
        return mmap.mmap(log_file, 0)

    def wait_for_completions(self):
        """Returns (queue, slot, status, data) tuples. It looks only after an interrupt."""
        while True:
            ready, _, _ = select.select(
                [self.socket, *(queue.call for queue in self.queues)], [], [], TIMEOUT)
            assert ready, "no interrupt has arrived"
            if self.socket in ready:
                raise ConnectionError("the gateway has closed the connection")
            completions = []
            for queue in self.queues:
                if queue.call in ready:
                    os.eventfd_read(queue.call)
                    completions += [(queue, *result) for result in queue.take_completions()]
            if completions:
                return completions

    def execute(self, *arguments, **options):
        """Returns the status and the data."""
        self.queues[0].submit(*arguments, **options)
        (completion,) = self.wait_for_completions()
        return completion[2:]

    def write(self, offset, data):
        assert self.execute(WRITE, offset, data)[0] == OK

    def read(self, offset, size):
        status, data = self.execute(READ, offset, read_size=size)
        assert status == OK
        return data
