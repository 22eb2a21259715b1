"""Partitions C++ sources into groups that can share a translation unit (journal/build-time.md).

Usage: source_groups.py SOURCE...
Prints each group of two or more sources on one line, separated by `|`.

Two sources conflict if one mentions a name that is local to the other. The search relies on
clang-format, which starts every declaration at namespace scope in column 0. It is a heuristic, so a
caller must process the sources separately if their group does not compile.
"""

import functools
import re
import sys
from collections.abc import Iterable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
INCLUDE_DIRECTORIES = (REPOSITORY / "src", REPOSITORY / "tests")
# Bounds the duration and the memory of one compiler process.
MAX_GROUP_BYTES = 80_000

COMMENT_OR_STRING = re.compile(r"""//.*|R"\((?s:.*?)\)"|'\\?"'|"(?:\\.|[^"\\\n])*\"""")
ANONYMOUS_NAMESPACE = re.compile(r"^namespace \{$(.*?)^\}  // namespace$", re.M | re.S)
# The first name that precedes a parameter list, an initializer, a base class or a body.
DECLARATION = re.compile(
    r"^(?!namespace |using [\w:]+;|[A-Z_]+\(|static_assert)(?=[\w\[])"
    r".*?([\w:]+)(?: final)?(?:[(\[{;]| [={:])", re.M)
TEMPLATE_ARGUMENTS = re.compile(r"(?<=\w) ?<[^<>\n]*>")
# Constructs that change the meaning of the sources after them, or depend on being first.
UNGROUPABLE = re.compile(
    r"^(#(?!include)|using namespace|template <>|extern |int main\(|namespace (?!cidrel)\S+ \{)",
    re.M)


@functools.cache
def read_code(path: Path) -> str:
    return COMMENT_OR_STRING.sub("", path.read_text())


def find_declared_names(code: str) -> set[str]:
    replacement_count = 1
    while replacement_count:
        code, replacement_count = TEMPLATE_ARGUMENTS.subn("", code)
    return set(DECLARATION.findall(code))


@functools.cache
def find_header_names(header: Path) -> set[str]:
    return find_declared_names(read_code(header))


@functools.cache
def find_included_headers(path: Path) -> set[Path]:
    """Returns the project's headers that `path` includes, directly or not."""
    headers = {directory / name for name in re.findall(r'^#include "(.*?)"', path.read_text(), re.M)
               for directory in INCLUDE_DIRECTORIES if (directory / name).exists()}
    return headers.union(*map(find_included_headers, headers))


class Source:
    def __init__(self, path: Path):
        self.path = path
        self.byte_count = path.stat().st_size
        self.is_groupable = not UNGROUPABLE.search(read_code(path))
        self.headers = find_included_headers(path)
        self.mentioned_names = set(re.findall(r"(?<![\w.])(?<!->)\w+", read_code(path)))
        local_code = "".join(ANONYMOUS_NAMESPACE.findall(path.read_text()))
        self.local_names = find_declared_names(COMMENT_OR_STRING.sub("", local_code))

    def hides_name_of(self, other: "Source") -> bool:
        return any(self.local_names & names for names in (
            other.mentioned_names, *map(find_header_names, other.headers - self.headers)))


def can_join_group(source: Source, group: list[Source]) -> bool:
    return sum(member.byte_count for member in [source, *group]) <= MAX_GROUP_BYTES and all(
        source.is_groupable and member.is_groupable
        and not source.hides_name_of(member) and not member.hides_name_of(source)
        for member in group)


def group_sources(paths: Iterable[Path]) -> list[list[Path]]:
    """Each of `paths` is in exactly one of the returned groups."""
    groups: list[list[Source]] = []
    for source in map(Source, sorted(paths)):
        if group := next((group for group in groups if can_join_group(source, group)), None):
            group.append(source)
        else:
            groups.append([source])
    return [[source.path for source in group] for group in groups]


if __name__ == "__main__":
    for paths in group_sources(map(Path, sys.argv[1:])):
        if len(paths) > 1:
            print(*paths, sep="|")
