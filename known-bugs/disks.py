"""Steps that several cases take."""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster, Router
from market import expect
from trial import shut_down
from web import Answer, Json

TWO_VENUES = {"venues": dict.fromkeys(("cedar", "dogwood", "elm", "fir"))}


def ready(router: Router) -> bool:
    return router.process.alive() and router.http.call("GET", "/v1/ready", timeout=2, fresh=True).status == 200


def shaped(routers: int, shards: int, replicas: int = 3) -> Json:
    return TWO_VENUES | {"cluster": {"routers": routers, "shards": shards, "replicas": replicas}}


def admin(router: Router, method: str, path: str, body: Json | bytes | None = None) -> Answer:
    return router.http.call(method, f"/v1/admin/{path}", body, router.operator_key, timeout=60, fresh=True)


def config_file(router: Router) -> Path:
    return Path(router.command[router.command.index("--config") + 1])


def configure(cluster: Cluster, key: str, value: object) -> None:
    """Sets a key of the cluster's file, and restarts the routers one at a time."""
    file = config_file(cluster.routers[0])
    file.write_text(re.sub(rf"^{key}: .*\n", "", file.read_text(), flags=re.MULTILINE) + f"{key}: {value}\n")
    for router in cluster.routers:
        shut_down(router)
        cluster.heal()


def waiting_for(router: Router) -> str:
    return "; ".join(shard.get("waitingFor", "") for shard in router.status().get("shards", []))


@contextlib.contextmanager
def own_volume(router: Router) -> Iterator[Path]:
    """Moves a stopped router's folder to a file system of its own, until the block ends."""
    image, volume, data = router.folder / "disk.img", router.folder / "volume", router.own_disk()
    with image.open("wb") as file:
        file.truncate(300 << 20)
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)
    try:
        shutil.move(data, volume / "data")
        data.symlink_to(volume / "data")
        yield volume
    finally:
        router.kill()
        subprocess.run(["umount", volume], check=True)


@contextlib.contextmanager
def stalled(volume: Path) -> Iterator[None]:
    expect(os.path.ismount(volume), f"{volume} is not mounted, so it will not be frozen")
    subprocess.run(["fsfreeze", "--freeze", volume], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume], check=True)
