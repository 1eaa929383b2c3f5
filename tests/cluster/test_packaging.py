"""The package and `cmake --install`, each used outside the checkout."""

import os
import subprocess

import pytest
from local_cluster import BINARY, REPOSITORY, run_program, try_reserve_ports, wait_until

BUILD_DIRECTORY = BINARY.parents[1]


def run_demo(binary, working_directory):
    base_port, reservation = wait_until(try_reserve_ports, "a port range was free")
    environment = {**os.environ, "VARVE_BINARY": str(binary), "VARVE_DEMO_PORT": str(base_port)}
    with reservation:
        subprocess.run([REPOSITORY / "scripts/demo"], env=environment, cwd=working_directory,
                       check=True, timeout=1200)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    """The path of the .deb, and a root directory into which it is unpacked."""
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    [path] = directory.glob("varve_*.deb")
    run_program("dpkg-deb", "--extract", path, directory / "root")
    return path, directory / "root"


@pytest.mark.xdist_group("package")
class TestPackage:
    def test_runs_the_main_job(self, package, tmp_path):
        path, root = package
        assert "liburing2" in run_program("dpkg-deb", "--field", path, "Depends").stdout
        run_demo(root / "usr/bin/varve", tmp_path)

    def test_units_are_valid(self, package, tmp_path):
        _, root = package
        units = sorted((root / "usr/lib/systemd/system").iterdir())
        assert len(units) == 4
        for unit in units:
            copy = tmp_path / unit.name
            copy.write_text(unit.read_text().replace("=varve ", f"={root}/usr/bin/varve "))
            assert unit.name not in run_program("systemd-analyze", "verify", copy).stderr

    @pytest.mark.parametrize("service", ["cinder-backup", "cinder-volume", "nova-compute"])
    def test_program_of_an_openstack_service_loads_the_packaged_module(self, package, service):
        _, root = package
        environment = {"PYTHONPATH": str(root / "usr/lib/python3/dist-packages")}
        assert (root / "usr/share/doc/varve/examples/varve-openstack.conf").exists()
        program = root / f"usr/bin/varve-{service}"
        assert os.access(program, os.X_OK)
        script = program.read_text().removesuffix("()\n") + ".__name__"
        run_program("/usr/bin/python3", "-B", "-c", script, env=environment)

    @pytest.mark.parametrize("words, expected", [
        ("cl", ["cluster", "client"]),
        ("--cluster x disk res", ["restore", "restore-many", "resize"]),
        ("disk restore a --in", ["--in-place"]),
    ])
    def test_completion_follows_the_commands(self, package, words, expected):
        _, root = package
        script = f"""source {root}/usr/share/bash-completion/completions/varve
            COMP_WORDS=(varve {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
            _varve_complete {root}/usr/bin/varve; echo "${{COMPREPLY[@]}}" """
        assert sorted(run_program("bash", "-c", script).stdout.split()) == sorted(expected)

    def test_example_configuration_lacks_only_its_credentials(self, package):
        _, root = package
        result = run_program(root / "usr/bin/varve", "disk", "list", "--cluster",
                             root / "usr/share/doc/varve/examples", check=False)
        assert result.returncode == 1 and "-cert.pem" in result.stderr


def test_clone_builds_installs_and_runs_the_main_job(tmp_path):
    clone = tmp_path / "clone"
    run_program("git", "clone", REPOSITORY.as_uri(), clone)
    subprocess.run([clone / "scripts/build"], check=True, timeout=3600)
    run_program("cmake", "--install", clone / "build/release", "--prefix", tmp_path / "prefix")
    run_program("rm", "-r", clone)
    run_demo(tmp_path / "prefix/bin/varve", tmp_path)
