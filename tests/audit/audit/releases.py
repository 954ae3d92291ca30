"""Builds the other releases that the audit of a rolling upgrade needs."""

import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PREVIOUS_RELEASE_COMMIT = "6d2a4da8"
"""0.6.0"""
SOURCE_PATHS = ["crates", "scenarios", "Cargo.toml", "Cargo.lock"]


def build_previous_release() -> Path:
    """Returns the path of its `zimra` command, whose source is unchanged."""
    directory = create_source_directory("previous")
    command = ["git", "archive", PREVIOUS_RELEASE_COMMIT, *SOURCE_PATHS]
    archive = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "--extract"], cwd=directory, check=True, input=archive)
    return build_command(directory, "previous")


def build_ungated_release() -> Path:
    """Returns a `zimra` command of this source that logs its rules before the finalization."""
    directory = create_source_directory("ungated")
    subprocess.run(["cp", "-a", *SOURCE_PATHS, directory], cwd=ROOT, check=True)
    replace_text(
        directory / "crates/zimra-social/src/rules.rs",
        "match release {",
        "match release.max(zimra_protocol::RELEASE) {",
    )
    return build_command(directory, "ungated")


def create_source_directory(name: str) -> Path:
    directory = ROOT / f"target/{name}-release"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory


def replace_text(path: Path, old: str, new: str) -> None:
    text = path.read_text()
    if old not in text:
        raise ValueError(f"expected {old!r} in {path}")
    path.write_text(text.replace(old, new, 1))


def build_command(directory: Path, name: str) -> Path:
    """Shares this source's dependencies. Another version and name keep the build products apart."""
    replace_text(directory / "Cargo.toml", '"\nedition = ', f'+{name}"\nedition = ')
    manifest_path = directory / "crates/zimra/Cargo.toml"
    replace_text(manifest_path, 'default-run = "zimra"', "autobins = false")
    target = f'[[bin]]\nname = "zimra-{name}"\npath = "src/main.rs"\n'
    replace_text(manifest_path, "[dependencies]", f"{target}[dependencies]")
    command = ["cargo", "build", "--workspace", f"--bin=zimra-{name}"]
    subprocess.run([*command, f"--target-dir={ROOT / 'target'}"], cwd=directory, check=True)
    return ROOT / f"target/debug/zimra-{name}"
