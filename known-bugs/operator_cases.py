"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import fcntl
import hashlib
import json
import os
import re
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from pathlib import Path

from calls import change, operate
from cluster import RECOVERY_SEC, Router
from commands import TWO_VENUES, admin, reconfigure, run, said
from market import expect
from procs import wait_for
from trial import WITNESS_DIR, Script, Trial, comes_true, config_of, expect_none, main, shut_down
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


def failed_audit_disk_keeps_no_router_down(trial: Trial) -> str:
    """The trail's own disk fails, and the router is restarted. In the control the disk works."""
    router = trial.cluster.routers[0]
    with trail_on_its_own_disk(trial, router) as volume:
        if not trial.control:
            staged(os.path.ismount(volume), f"{volume} is not mounted")
            folder = os.open(volume, os.O_RDONLY)
            fcntl.ioctl(folder, SHUT_DOWN_FILE_SYSTEM, struct.pack("I", WITHOUT_A_FLUSH))
            os.close(folder)
        shut_down(router)
        router.start()
        comes_true(lambda: router.role() or not router.process.alive(), RECOVERY_SEC)
        last = (
            (router.folder / f"router-{router.id}.log").read_text().splitlines()[-1].replace(str(router.data), "DATA")
        )
        expect(router.process.alive(), f"the router exits at its start: {last[:200]}")
        expect(comes_true(router.role, RECOVERY_SEC), "the router does not get ready")
    return "the router is ready"


def hung_audit_disk_shows_in_the_metric(trial: Trial) -> str:
    """The trail's own disk takes no write for 30 s, while orders come. In the control it works, and the metric stays 0."""
    router = trial.cluster.routers[0]

    def failing() -> bool:
        router.http.call("POST", "/v1/orders", trial.terms(), trial.cluster.keys[trial.traders[0]])
        return bool(re.search(r"^crossvenue_audit_failing 1", router.http.call("GET", "/metrics").text, re.MULTILINE))

    with trail_on_its_own_disk(trial, router) as volume:
        if trial.control:
            expect(not comes_true(failing, 10, 1), "nothing is wrong, and audit_failing is 1")
            return "audit_failing is 0"
        staged(os.path.ismount(volume), f"{volume} is not mounted")
        subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        try:
            told = comes_true(failing, 30, 1)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", volume], check=True)
    expect(told, "no line could be written for 30 s, and audit_failing stayed 0")
    return "audit_failing is 1"


def renewed_certificate_is_one_that_clients_accept(trial: Trial) -> str:
    """A lone router that was made with an IP address gains a name, and `init --renew` runs. In the control it had the name from the start."""
    router, site = trial.cluster.routers[0], trial.cluster.folder / "site"
    for each in trial.cluster.routers:
        shut_down(each)
    ports = [each.http.port for each in trial.cluster.routers]
    site.mkdir()

    def describe(names: str) -> str:
        (site / "cluster.yaml").write_text(
            f"routers: [{{http: '127.0.0.1:{ports[0]}', peer: '127.0.0.1:{ports[1]}', fix: '127.0.0.1:{ports[2]}', dataDir: data{names}}}]\n"
            f"tls: true\nwitnessDir: {witnesses}\nvenues:" + config_of(router).read_text().partition("\nvenues:")[2]
        )
        return str(site / "cluster.yaml")

    def probe() -> str | None:
        link = HTTPSConnection(
            "127.0.0.1", ports[0], timeout=5, context=ssl.create_default_context(cafile=site / "credentials" / "ca.pem")
        )
        try:
            link.request("GET", "/v1/health")
            return str(link.getresponse().status)
        except ssl.SSLCertVerificationError as error:
            return error.verify_message
        except OSError:
            return None

    name = ", names: [router-0.desk.example]"
    with tempfile.TemporaryDirectory(prefix="crossvenue-site-", dir=WITNESS_DIR) as witnesses:
        made = run("init", "--config", describe(name if trial.control else ""))
        staged(made.returncode == 0, f"init exited {made.returncode}: {made.stderr}")
        renewed = run("init", "--config", describe(name), "--renew")
        if renewed.returncode != 0:
            expect(
                not trial.control and "router-0.desk.example" in renewed.stdout + renewed.stderr,
                f"only a new host may be refused, and by its name, but init --renew {said(renewed)}",
            )
            return f"it is refused: {said(renewed)}"
        router.command[router.command.index("--config") + 1] = str(site / "cluster.yaml")
        router.start()
        try:
            outcome = wait_for("the router's port", probe, RECOVERY_SEC, 0.5)
        finally:
            router.kill()
    expect(
        outcome == "200",
        f"init --renew {said(renewed)} A client that trusts ca.pem is then refused at the old address too: {outcome}",
    )
    return "a client accepts it"


def dead_address(trial: Trial) -> str:
    """A port that the case holds, and on which nothing listens."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    trial.undo.append(holder.close)
    return f"127.0.0.1:{holder.getsockname()[1]}"


def orders_keep_to_a_fifth_of_the_heap_after_retirements(trial: Trial) -> str:
    """Three more routers are listed, added and retired. Resting orders then fill one shard of four. The control lists no more."""
    cluster = trial.cluster
    more = {} if trial.control else {n: [dead_address(trial) for _ in range(3)] for n in (3, 4, 5)}
    added = {"add": [{"id": n, "peer": peer, "http": f"http://{http}"} for n, (peer, http, _) in more.items()]}
    for command in [added, *({"retire": n} for n in more)] if more else []:
        staged(
            comes_true(lambda: operate(trial, "POST", "placement", command).status == 202, 30, 1),
            f"{command} was not taken",
        )
    listed = "".join(
        f"- {{added: true, dataDir: gone, peer: {peer}, http: {http}, fix: {fix}}}\n"
        for peer, http, fix in more.values()
    )
    for router in cluster.routers:
        shut_down(router)
        reconfigure(router, lambda text: text.replace("\nshards:", f"\n{listed}shards:"))
        router.command = [
            re.sub(r"^(-Xm[sx]).*", rf"\g<1>{SMALL_HEAP_MB}m", word)
            for word in router.command
            if not word.startswith("-Xmn")
        ]
    cluster.heal()
    share = (SMALL_HEAP_MB << 10) // 5 // 4  # a resting order counts as 1 KB
    taken: list[int] = []

    def full() -> bool:
        orders = [trial.terms(size=1, limit=f"0.{10 + n % 80}", tif="gtc") for n in range(100)]
        trader, router = (
            trial.traders[len(taken) % len(trial.traders)],
            cluster.routers[len(taken) % len(cluster.routers)],
        )
        answers = trial.client.call(router, trader, "POST", "/v1/batch", {"submit": orders}).body.get("submit", [])
        taken.append(sum(answer["status"] == 201 for answer in answers))
        return bool(cluster.crashed()) or (bool(answers) and all("memory" in str(answer) for answer in answers))

    filled = comes_true(full, 300, 0)
    starved = any("OutOfMemoryError" in log.read_text(errors="replace") for log in cluster.folder.glob("router-*.log"))
    expect_none(
        "" if sum(taken) <= share * 1.25 else f"a shard whose share is {share} KB took {sum(taken)} resting orders",
        trial.deaths(),
        "a log has an OutOfMemoryError" if starved else "",
    )
    staged(filled, f"{sum(taken)} orders did not fill the shard")
    return f"orders were refused after {sum(taken)}"


def pull_copes_with_a_full_disk(trial: Trial) -> str:
    """The last router's disk is full. Its pull cancels the child, or says that it needs room. In the control the disk has room."""
    router, *others = trial.cluster.routers
    with own_disk(router, 300 << 20) as volume:
        shutil.move(router.own_disk(), volume / "data")
        router.data.symlink_to(volume / "data")
        trial.cluster.heal()
        ticket = trial.place(trial.ticket(trial.terms(limit="0.20", tif="gtc")))
        trial.rests(ticket, 100)
        for other in others:
            other.kill()
        time.sleep(3)
        staged(os.path.ismount(volume), f"{volume} is not mounted")
        for block in () if trial.control else ("1M", "1k"):
            subprocess.run(["dd", "if=/dev/zero", f"of={volume / block}", f"bs={block}"], capture_output=True)
            subprocess.run(["sync", "-f", volume])
        pulled = admin(trial, "pull", str(router.id))
        staged(router.process.alive(), "the router stopped")
        expect(
            not trial.resting(ticket) or re.search(r"disk|space|room", pulled.stderr),
            f"the child still rests, and the pull {said(pulled)}",
        )
    return f"the pull exited {pulled.returncode}"


CASES: dict[Script, Json] = {
    failed_audit_disk_keeps_no_router_down: TWO_VENUES,
    hung_audit_disk_shows_in_the_metric: TWO_VENUES,
    restart_leaves_no_kill_out_of_the_trail: TWO_VENUES,
    history_shows_a_key_that_a_sheet_gave: TWO_VENUES,
    renewed_certificate_is_one_that_clients_accept: TWO_VENUES,
    orders_keep_to_a_fifth_of_the_heap_after_retirements: FOUR_SHARDS,
    pull_copes_with_a_full_disk: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
