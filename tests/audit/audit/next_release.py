"""Builds a next release from this source, with new rules that this one cannot decode."""

import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
IGNORE_GATE_VARIABLE = "ZIMRA_NEXT_IGNORES_GATE"
"""Makes that release log its new command before the upgrade is finalized."""

RULES_PATH = "crates/zimra-social/src/rules.rs"
EDITS = [
    # Another version and name keep its build products apart from those of this release.
    ("Cargo.toml", '\nversion = "', '\nversion = "9'),
    ("crates/zimra/Cargo.toml", 'default-run = "zimra"', "autobins = false"),
    (
        "crates/zimra/Cargo.toml",
        "[dependencies]",
        '[[bin]]\nname = "zimra-next"\npath = "src/main.rs"\n[dependencies]',
    ),
    ("crates/zimra-protocol/src/release.rs", "const RELEASE: u32 =", "const RELEASE: u32 = 1 +"),
    (RULES_PATH, "\n}\n\nimpl Rules {", "\n/// The next rules.\nNext,\n}\n\nimpl Rules {"),
    (
        RULES_PATH,
        "        match release {",
        f'if release == zimra_protocol::RELEASE || std::env::var_os("{IGNORE_GATE_VARIABLE}")'
        ".is_some() { return Self::Next; }\nmatch release {",
    ),
    (
        RULES_PATH,
        "const CURRENT: Self =",
        "const CURRENT: Self = Self::Next;\nconst PREVIOUS: Self =",
    ),
    (
        RULES_PATH,
        '=> unreachable!("no rules follow the current ones"),',
        "=> (Rules::Next, |_, _| _ = Rules::PREVIOUS),\nRules::Next => unreachable!(),",
    ),
]


def build_next_release() -> Path:
    """Returns the path of its `zimra` command."""
    directory = ROOT / "target/next-release"
    shutil.rmtree(directory, ignore_errors=True)
    for name in "crates", "scenarios":
        shutil.copytree(ROOT / name, directory / name)
    for name in "Cargo.toml", "Cargo.lock":
        shutil.copy2(ROOT / name, directory)
    for name, old, new in EDITS:
        text = (directory / name).read_text()
        if old not in text:
            raise ValueError(f"expected {old!r} in {name}")
        (directory / name).write_text(text.replace(old, new, 1))
    command = ["cargo", "build", "--offline", "--workspace", "--bin=zimra-next"]
    subprocess.run([*command, f"--target-dir={ROOT / 'target'}"], cwd=directory, check=True)
    return ROOT / "target/debug/zimra-next"
