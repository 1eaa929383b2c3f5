"""A QEMU without a guest, whose monitor issues the requests of one NBD drive."""

import json
import subprocess

from local_cluster import wait_until


def format_server(address):
    if "/" in address:
        return f"server.type=unix,server.path={address}"
    host, port = address.split(":")
    return f"server.type=inet,server.host={host},server.port={port}"


class Qemu:
    """Its node "root" is export_name, unless address is None.

    Leaving the context kills it, without NBD_CMD_DISC.
    """

    def __init__(self, address, export_name="disk", *arguments, reconnect_delay=600,
                 command_prefix=()):
        if address is not None:
            options = (f"driver=nbd,node-name=root,{format_server(address)},export={export_name},"
                       f"reconnect-delay={reconnect_delay}")
            arguments = ("-blockdev", options, *arguments)
        self.process = subprocess.Popen(
            [*command_prefix, "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display",
             "none", "-qmp", "stdio", *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.execute("qmp_capabilities")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()

    def execute(self, name, **arguments):
        """Raises ConnectionError, with QEMU's message, once it has exited."""
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        try:
            print(json.dumps({"execute": name, "arguments": arguments}), file=self.process.stdin,
                  flush=True)
        except BrokenPipeError:
            pass
        for line in self.process.stdout:
            if line.startswith(('{"return"', '{"error"')):
                reply = json.loads(line)
                assert "error" not in reply, reply
                return reply["return"]
        raise ConnectionError(self.process.stderr.read())

    def run_request(self, request):
        """QEMU does not report the outcome here, so a test checks the disk."""
        self.execute("human-monitor-command", command_line=f'qemu-io root "{request}"')

    def write_pattern(self, pattern):
        self.run_request(f"write -P {pattern} 0 4k")

    def migrate_to(self, destination, socket_path):
        destination.execute("migrate-incoming", uri=f"unix:{socket_path}")
        self.execute("migrate", uri=f"unix:{socket_path}")
        wait_until(lambda: self.execute("query-migrate")["status"] == "completed" and
                   destination.execute("query-status")["status"] == "running", "it had migrated")

    def quit(self):
        self.execute("quit")
        self.process.wait()
