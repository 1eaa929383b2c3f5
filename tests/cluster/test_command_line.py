"""The command line without a cluster: help, invalid arguments and configuration errors."""

import re
import shlex

import pytest

from local_cluster import BINARY, run_program


def run_varve(*arguments, directory=None):
    return run_program(BINARY, *arguments, check=False, cwd=directory, env={})


def list_commands(path=()):
    help_text = run_varve(*path, "--help").stdout
    yield path, help_text
    listing = help_text.partition("Subcommands:")[2].partition("Example:")[0]
    for name in re.findall(r"^  ([a-z]+) ", listing, re.MULTILINE):
        yield from list_commands((*path, name))


def test_every_command_has_an_example_and_takes_json():
    commands = dict(list_commands())
    assert ("disk", "restore") in commands
    for path, help_text in commands.items():
        assert " ".join(("varve", *path)) in help_text.partition("Example:")[2], path
        assert "--json" in help_text, path


@pytest.mark.parametrize("command, expected_message", [
    ("", "expected a command"),
    ("disk", "expected a command: create"),
    ("disk explode", "explode"),
    ("disk create a", "--size"),
    ("disk create a --size 1G --from b", "--from"),
    ("disk create a --size 1Q", "invalid size '1Q'"),
    ("disk create a --size=-1", "invalid size '-1'"),
    ("disk create a/b/c --size 1G", "invalid name 'a/b/c'"),
    ("disk create a --size 1G --retention 72", "invalid duration '72'"),
    ("disk create a --size 1G --retention 0s", "longer than 0"),
    ("disk set a --retention 1M", "'M' is ambiguous"),
    ("disk restore a --time '1 M ago' --as b", "'M' is ambiguous"),
    ("disk delete a --cluster ''", "the path is empty"),
    ("cluster down --dir ''", "the path is empty"),
    ("disk undelete a:12", "16 hexadecimal digits"),
    ("disk create a:00000000000000ff --size 1G", "invalid name"),
    ("disk restore a --sequence 1", "--in-place"),
    ("disk restore a --as b", "--sequence"),
    ("disk restore a --sequence 1 --as b --in-place", "--in-place"),
    ("disk restore a --sequence 1 --as b --force", "--force requires --in-place"),
    ("disk restore a --sequence=-1 --as b", "invalid number '-1'"),
    ("disk restore a --time '2027-01-08 09:30:00' --as b", "ambiguous"),
    ("disk restore a --time 01/02/2027 --as b", "RFC 3339"),
    ("disk replay a --onto b --from-sequence 1", "--to-sequence"),
    ("disk log a --from-sequence 1 --from-time '1m ago'", "excludes"),
    ("disk export a@ file", "invalid number"),
    ("disk set a", "--retention"),
    ("disk purge a", "--yes"),
    ("disk move a --to first", "invalid node id 'first'"),
    ("cluster up --nodes 2", "from 3 to 120"),
    ("cluster up --base-port 65000", "from 1 to 64536"),
    ("cluster up --node-capacity 1K", "below the minimum"),
    ("cluster init --node a b", "at least 3 nodes"),
    ("cluster init --node a b c,colour=red", "colour=red"),
    ("cluster init --node a:1 a:2 b", "two nodes use a:2"),
    ("disk reconnect a --gateway ''", "the address is empty"),
    ("disk list", "no cluster configuration"),
])
def test_invalid_arguments_name_the_cause_and_change_nothing(command, expected_message, tmp_path):
    result = run_varve(*shlex.split(command), directory=tmp_path)
    assert result.returncode in (1, 2)
    assert expected_message in result.stderr
    assert not result.stdout
    assert not list(tmp_path.iterdir())


def test_mistyped_configuration_key_is_named(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text("plaintext = true\nalow_purge = true\n")
    for arguments in (("--cluster", path, "disk", "list"), ("disk", "list", "--cluster", tmp_path)):
        assert "cluster.toml:2: unknown key 'alow_purge'" in run_varve(*arguments).stderr


def test_init_writes_private_files_and_never_overwrites(tmp_path):
    arguments = ("cluster", "init", "--dir", tmp_path / "deployment", "--node", "a", "b", "c")
    assert run_varve(*arguments).returncode == 0
    paths = list(tmp_path.glob("**/*"))
    assert [path for path in paths if path.stat().st_mode & 0o077] == []
    assert "is not empty" in run_varve(*arguments).stderr


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
@pytest.mark.parametrize("arguments, expected_code", [("disk list", 1), ("disk create", 2)])
def test_unwritable_standard_error_keeps_the_exit_code(tmp_path, redirection, arguments,
                                                       expected_code):
    result = run_program("/bin/sh", "-c", f'exec "$0" {arguments} {redirection}', BINARY,
                         check=False, cwd=tmp_path, env={})
    assert result.returncode == expected_code
