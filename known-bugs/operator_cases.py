"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import hashlib
import json
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from calls import change, operate
from cluster import Router
from commands import TWO_VENUES, admin
from market import expect
from trial import Script, Trial, comes_true, main, shut_down
from web import Json

FOUR_SHARDS: Json = TWO_VENUES | {"cluster": {"routers": 3, "shards": 4}}
TRAIL_SEC = 2  # the trail is written every 50 ms
SMALL_HEAP_MB = 256
SHUT_DOWN_FILE_SYSTEM, WITHOUT_A_FLUSH = 0x8004587D, 2
CHOSEN_KEY = "q8Zf/K2mXw7+Lp4Rt9Vb3NhJ5cYd0s6A"  # as `openssl rand -base64 24` makes them


def staged(holds: object, otherwise: str) -> None:
    expect(holds, f"{otherwise}, so nothing can be staged")


def trail_text(trial: Trial) -> str:
    time.sleep(TRAIL_SEC)
    return "".join(
        path.read_text() for router in trial.cluster.routers for path in sorted((router.data / "audit").glob("*.jsonl"))
    )


def trail(trial: Trial) -> list[Json]:
    """The lines of all routers."""
    return [json.loads(line) for line in trail_text(trial).splitlines() if line.strip()]


def send_while_stopping(trial: Trial, method: str, path: str, body: Json | None, key: str) -> None:
    """A follower passes the request on while the others' disks are slow. It is stopped meanwhile, or in the control afterwards."""
    leader = trial.cluster.leader()
    stopping, third = trial.cluster.followers(leader)
    with ThreadPoolExecutor() as pool:
        stopping.http.call("GET", "/v1/orders", key=key)
        for router in (leader, third):
            slowed = router.http.call(
                "PUT", "/v1/admin/faults/slow", {"links": [], "syncMicros": 6_000_000}, router.operator_key
            )
            staged(slowed.status == 204, f"slowing a disk got {slowed}")
        answer = pool.submit(stopping.http.call, method, path, body, key, 20)
        time.sleep(0.3)
        if trial.control:
            answer.result()
        shut_down(stopping)
    for router in (leader, third):
        router.http.call("PUT", "/v1/admin/faults/slow", {"links": [], "syncMicros": 0}, router.operator_key)
    trial.cluster.heal()


def is_in_the_trail(trial: Trial, request: str, effect: str) -> str:
    lines = trail(trial)
    expect(
        any(line.get("request") == request or line["event"] == "gap" for line in lines),
        f"{effect}, and no router's trail has {request} or a gap; the events are {[line['event'] for line in lines]}",
    )
    expect(
        not trial.control or all(line["event"] != "gap" for line in lines), "a stop with no request in hand left a gap"
    )
    return "the trail has the request, or a gap"


def restart_leaves_no_kill_out_of_the_trail(trial: Trial) -> str:
    """A router gets SIGTERM while an operator's kill waits for slow disks. The switch goes on."""
    kill = {"scope": "trader", "name": trial.traders[3], "on": True}
    send_while_stopping(trial, "PUT", "/v1/admin/kills", kill, trial.cluster.routers[0].operator_key)
    staged(comes_true(lambda: operate(trial, "GET", "kills").body.get("kills"), 10), "the switch stayed off")
    return is_in_the_trail(trial, "PUT /v1/admin/kills", "the switch went on")


def upload_traders(trial: Trial, sheet: str) -> subprocess.CompletedProcess[str]:
    path = trial.cluster.folder / "sheet.csv"
    path.write_text(sheet)
    return admin(trial, "upload", "traders", str(path))


def history_shows_a_key_that_a_sheet_gave(trial: Trial) -> str:
    """A sheet of one row gives an operator a new key, which `admin history` should show. In the control `issue-key` gives it."""
    change(trial, "PUT", "traders/risk", {"role": "operator"})
    digest = hashlib.sha256(CHOSEN_KEY.encode()).hexdigest()
    if trial.control:
        operate(trial, "POST", "traders/risk/keys", {"keyHash": digest})
    else:
        upload_traders(trial, f"name,key\nrisk,{CHOSEN_KEY}\n")
    staged(
        trial.any_router().http.call("GET", "/v1/admin/kills", key=CHOSEN_KEY).status == 200,
        "the key is not an operator's",
    )
    newest, earlier = (each["summary"] for each in operate(trial, "GET", "history").body["changes"][:2])
    expect(
        "key" in newest or digest[:12] in newest,
        f"history says {newest!r} of the new key, and said {earlier!r} of the change that gave none",
    )
    return f"history says {newest!r}"


@contextlib.contextmanager
def own_disk(router: Router, size: int) -> Iterator[Path]:
    """Stops the router, and mounts a sparse image for it until the block ends."""
    image, volume = router.folder / "disk.img", router.folder / "volume"
    with image.open("wb") as file:
        file.truncate(size)
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-N", "1024", "-J", "size=4", image], check=True)
    staged(subprocess.run(["mount", "-o", "loop", image, volume]).returncode == 0, "the image was not mounted")
    try:
        shut_down(router)
        yield volume
    finally:
        router.kill()
        subprocess.run(["umount", volume], check=True)


@contextlib.contextmanager
def trail_on_its_own_disk(trial: Trial, router: Router) -> Iterator[Path]:
    """Makes the router's `audit` a link to another file system, as docs/compliance.md advises. The trail leaves 2 GiB free."""
    with own_disk(router, 3 << 30) as volume:
        shutil.move(router.own_disk() / "audit", volume / "audit")
        (router.data / "audit").symlink_to(volume / "audit")
        trial.cluster.heal()
        yield volume


def dead_address(trial: Trial) -> str:
    """A port that the case holds, and on which nothing listens."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    trial.undo.append(holder.close)
    return f"127.0.0.1:{holder.getsockname()[1]}"


CASES: dict[Script, Json] = {
    restart_leaves_no_kill_out_of_the_trail: TWO_VENUES,
    history_shows_a_key_that_a_sheet_gave: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
