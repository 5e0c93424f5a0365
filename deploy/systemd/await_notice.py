"""Poll an address until it gives notice that this machine is to go, and then run a command."""

import argparse
import http.client
import os
import re
import sys
import time
from urllib.parse import SplitResult, urlsplit

TIMEOUT = 2.0


def address(text: str) -> SplitResult:
    if (url := urlsplit(text)).scheme != "http" or not url.hostname:
        raise ValueError(text)
    return url


def header(text: str) -> tuple[str, str]:
    name, value = text.split(":", 1)
    return name, value.strip()


def ask(method: str, url: SplitResult, headers: dict[str, str]) -> str | None:
    """The answer, or None if there is nothing there. No proxy is used, nor a redirect followed."""
    connection = http.client.HTTPConnection(url.netloc, timeout=TIMEOUT)
    try:
        connection.request(method, url._replace(scheme="", netloc="").geturl(), headers=headers)
        answer = connection.getresponse()
        if answer.status not in (200, 404):
            raise OSError(f"{url.geturl()} answers {answer.status} {answer.reason}")
        return answer.read().decode(errors="replace") if answer.status == 200 else None
    finally:
        connection.close()


def has_notice(options: argparse.Namespace) -> bool:
    headers = dict(options.header)
    if options.token_url:
        token = ask("PUT", options.token_url, {"X-aws-ec2-metadata-token-ttl-seconds": "60"})
        headers["X-aws-ec2-metadata-token"] = token or ""
    text = ask("GET", options.url, headers)
    return text is not None and bool(options.match.search(text))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", type=address, required=True)
    parser.add_argument("--match", type=re.compile, required=True, help="found only in a notice")
    parser.add_argument("--header", type=header, action="append", default=[], metavar="NAME:VALUE")
    parser.add_argument("--token-url", type=address, help="for EC2's session tokens")
    parser.add_argument("--seconds", type=float, default=1.0, help="between polls")
    parser.add_argument("command", nargs="+")
    options, trouble = parser.parse_args(), ""
    while True:
        try:
            if has_notice(options):
                break
            trouble = ""
        except (OSError, http.client.HTTPException) as error:
            if trouble != repr(error):
                print(f"Cannot tell whether there is notice: {error!r}", file=sys.stderr)
            trouble = repr(error)
        time.sleep(options.seconds)
    print("Notice has been given.", file=sys.stderr, flush=True)
    os.execvp(options.command[0], options.command)


if __name__ == "__main__":
    main()
