"""Runs clang-tidy on groups of sources, because it spends most of its time in their headers.

Usage: run_clang_tidy.py BUILD_DIRECTORY JOB_COUNT SOURCE...

A group is concatenated instead of included, since some checks examine only the main file. If it has
a finding or does not compile, its sources are checked separately, and only those results count.
"""

import collections
import json
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from source_groups import group_sources

Flags = tuple[str, ...]


def read_compiler_flags(build_directory: Path) -> dict[Path, Flags]:
    flags = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        arguments = shlex.split(entry["command"])
        flags[Path(entry["file"]).resolve()] = tuple(arguments[1:arguments.index("-o")])
    return flags


def run_clang_tidy(path: Path, flags: Flags) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        ["clang-tidy-19", "--quiet", path, "--", *flags, "-Wno-error", "-fno-caret-diagnostics"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def is_group_clean(group: list[Path], flags: Flags, build_directory: Path) -> bool:
    # Below the repository's root, so that .clang-tidy applies.
    with tempfile.NamedTemporaryFile("w", suffix=".cc", dir=build_directory) as file:
        file.writelines(path.read_text() for path in group)
        file.flush()
        return run_clang_tidy(Path(file.name), flags).returncode == 0


def main() -> int:
    build_directory, job_count = Path(sys.argv[1]), int(sys.argv[2])
    flags = read_compiler_flags(build_directory)
    compatible_paths = collections.defaultdict(list)
    for path in (Path(argument).resolve() for argument in sys.argv[3:]):
        if path not in flags:
            sys.exit(f"error: no target in {build_directory} compiles {path}")
        compatible_paths[path.parent, flags[path]].append(path)
    groups = [group for paths in compatible_paths.values() for group in group_sources(paths)]
    groups.sort(key=lambda group: -sum(path.stat().st_size for path in group))

    with ThreadPoolExecutor(job_count) as executor:
        group_checks = {
            executor.submit(is_group_clean, group, flags[group[0]], build_directory): group
            for group in groups if len(group) > 1}
        source_checks = [executor.submit(run_clang_tidy, group[0], flags[group[0]])
                         for group in groups if len(group) == 1]
        for group_check in as_completed(group_checks):
            if not group_check.result():
                group = group_checks[group_check]
                print("Checking separately:", *(path.name for path in group), flush=True)
                source_checks += [executor.submit(run_clang_tidy, path, flags[path])
                                  for path in group]
        for source_check in as_completed(source_checks):
            print(source_check.result().stdout, end="", flush=True)
    return 1 if any(check.result().returncode for check in source_checks) else 0


if __name__ == "__main__":
    sys.exit(main())
