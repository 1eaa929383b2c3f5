"""scripts/check-layout accepts the source tree, and rejects edits that run against its layout."""

import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture
def source_directory(tmp_path):
    return shutil.copytree(REPOSITORY / "src", tmp_path / "src")


def check_layout(source_directory):
    return subprocess.run([REPOSITORY / "scripts/check-layout", source_directory],
                          capture_output=True, text=True)


def test_source_tree_follows_its_layout(source_directory):
    result = check_layout(source_directory)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("directory, header", [
    ("store/pack", "store/engine/local_store.h"),
    ("store/engine", "meta/meta_store.h"),
    ("disk/state", "disk/fold/fold_pipeline.h"),
])
def test_include_of_an_undeclared_library_is_rejected(source_directory, directory, header):
    (source_directory / directory / "added.cc").write_text(f'#include "{header}"\n')
    result = check_layout(source_directory)
    assert result.returncode == 1
    assert f"{directory}/added.cc: includes {header}" in result.stderr


def test_declared_cycle_is_rejected(source_directory):
    (source_directory / "runtime/CMakeLists.txt").write_text("varve_add_library(varve_rpc)\n")
    result = check_layout(source_directory)
    assert result.returncode == 1
    assert "cycle" in result.stderr and "varve_runtime" in result.stderr


def test_directory_without_a_library_is_rejected(source_directory):
    (source_directory / "disk/added.h").write_text("")
    result = check_layout(source_directory)
    assert result.returncode == 1
    assert "disk/added.h: its directory has no CMakeLists.txt" in result.stderr
