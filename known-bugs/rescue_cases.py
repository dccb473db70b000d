"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import Router
from disks import config_file, shaped, waiting_for
from market import expect
from trial import WITNESS_DIR, Script, Trial, comes_true, main, shut_down
from web import Json

PATIENCE_SEC = 30


def restart_with(trial: Trial, key: str, value: object) -> None:
    """Sets a key of the cluster's file, and restarts all routers at once."""
    file = config_file(trial.cluster.routers[0])
    file.write_text(re.sub(rf"^{key}: .*\n", "", file.read_text(), flags=re.MULTILINE) + f"{key}: {value}\n")
    for router in trial.cluster.routers:
        router.kill()
    trial.cluster.heal()


@contextlib.contextmanager
def own_witness_folder(trial: Trial) -> Iterator[Path]:
    """So that the mark of a reboot reaches no other cluster."""
    with tempfile.TemporaryDirectory(dir=WITNESS_DIR) as folder:
        restart_with(trial, "witnessDir", folder)
        yield Path(folder)


def stop_for_a_reboot(router: Router, witnesses: Path) -> None:
    mark = witnesses / "crossvenue-rebooting"
    mark.touch()
    shut_down(router)
    for file in (mark, *witnesses.glob(f"crossvenue-*-router-{router.id}-shard-*")):
        file.unlink()


def start(router: Router) -> None:
    router.start()
    expect(comes_true(router.status, 60), "the router does not start, so nothing can be staged")


def left_witness_outlasts_a_start_on_the_wrong_folder(trial: Trial) -> str:
    """One router is away, and another reboots as planned. It starts before its volume is mounted, and is started again on the right
    folder. In the control it makes the same two starts with no reboot."""
    kept, rebooted, away = trial.cluster.routers
    with own_witness_folder(trial) as witnesses:
        away.kill()
        ticket = trial.place(trial.ticket(trial.terms(limit="0.40", tif="gtc")))
        time.sleep(1)
        if trial.control:
            shut_down(rebooted)
        else:
            stop_for_a_reboot(rebooted, witnesses)
            expect(list(witnesses.glob(f"*-deposit-{rebooted.id}")), "no witness is left, so nothing can be staged")
        volume = rebooted.own_disk().rename(rebooted.saved)
        rebooted.data.mkdir()
        start(rebooted)
        time.sleep(8)
        shut_down(rebooted)
        shutil.rmtree(rebooted.own_disk())
        volume.rename(rebooted.data)
        start(rebooted)
        expect(
            comes_true(lambda: not trial.client.cancel(ticket, kept).unavailable, PATIENCE_SEC),
            f"with the right folder back, a cancel was refused for {PATIENCE_SEC} s; the router waits for '{waiting_for(rebooted)}'",
        )
    return "the cancel was saved"


CASES: dict[Script, Json] = {
    left_witness_outlasts_a_start_on_the_wrong_folder: shaped(3, 1),
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ["--router-heap", "384m"]))
