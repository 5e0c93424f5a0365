"""A copy of an open text file goes on as the file would."""

import pytest

from tidegraph.values import decode, encode


@pytest.mark.parametrize("mode", ["r", "r+"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("newline", [None, "", "\n", "\r", "\r\n"])
@pytest.mark.parametrize("text", ["a\nb\nc", "°C\n52.5\n", "a\r\nb\r\nc\n", "a\rb\rc\nd"])
def test_a_copy_has_the_lines_that_are_left(tmp_path, text, newline, encoding, mode):
    (path := tmp_path / "stations.csv").write_bytes(text.encode(encoding))
    with open(path, mode, encoding=encoding, newline=newline) as file:
        file.readline()
        copy = decode(bytes(encode(decode(bytes(encode(file))))))
        assert list(copy) == list(file)
