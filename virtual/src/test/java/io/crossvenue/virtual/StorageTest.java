package io.crossvenue.virtual;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class StorageTest {
    private static final Path FOLDER = Path.of("/data");
    private static final Path FILE = FOLDER.resolve("log");

    private static Disk.File save(Disk disk, Path path, String text) {
        Disk.File file = disk.open(path);
        file.write(StandardCharsets.UTF_8.encode(text), 0);
        file.sync();
        return file;
    }

    private static String read(Machine machine) {
        Disk.File file = machine.start().disk().open(FILE);
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        return new String(bytes.array(), StandardCharsets.ISO_8859_1);
    }

    /** What the file holds after the story, on each of many seeds. */
    private static Set<String> outcomes(BiConsumer<Machine, VirtualHost> story) {
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            Machine machine = new World(seed).machine("a");
            VirtualHost host = machine.start();
            save(host.disk(), FILE, "old");
            host.disk().syncFolder(FOLDER);
            host.boot(() -> story.accept(machine, host));
            outcomes.add(read(machine));
        }
        return outcomes;
    }

    @Test
    void aPowerCutKeepsWhatWasSyncedAndMayTearTheRest() {
        Set<String> outcomes = outcomes((machine, host) -> {
            host.disk().open(FILE).write(StandardCharsets.UTF_8.encode("x".repeat(2_000)), 3);
            machine.powerOff();
        });

        assertThat(outcomes)
                .allMatch(text -> text.startsWith("old"))
                .contains("old", "old" + "x".repeat(2_000))
                .anyMatch(text -> text.contains("\0x"));
    }

    @Test
    void aRenameIsAtomicAndDurableOnlyOnceItsFolderIsSynced() {
        for (boolean synced : new boolean[] {false, true}) {
            Set<String> outcomes = outcomes((machine, host) -> {
                save(host.disk(), FOLDER.resolve("next"), "new");
                host.disk().rename(FOLDER.resolve("next"), FILE);
                if (synced) {
                    host.disk().syncFolder(FOLDER);
                }
                machine.powerOff();
            });

            assertThat(outcomes).isEqualTo(synced ? Set.of("new") : Set.of("old", "new"));
        }
    }

    @Test
    void aCrashCanLeaveHalfAWrite() {
        Set<String> outcomes = outcomes((machine, host) -> {
            host.atStep((step, other) -> step == Step.WRITE, 0, host::kill);
            save(host.disk(), FILE, "NEW");
        });

        assertThat(outcomes).containsExactlyInAnyOrder("old", "Nld", "NEd");
    }

    @Test
    void aCorruptByteSurvivesAPowerCut() {
        assertThat(outcomes((machine, host) -> {
                    machine.disk().corrupt(FILE);
                    machine.powerOff();
                }))
                .doesNotContain("old")
                .allMatch(text -> text.length() == 3);
    }

    @Test
    void aRestoredDiskForgetsWhatCameAfterItsCopy() {
        assertThat(outcomes((machine, host) -> {
                    Storage.Image image = machine.disk().copy();
                    save(host.disk(), FILE, "new");
                    machine.disk().restore(image);
                }))
                .containsExactly("old");
    }

    @Test
    void memoryOutlivesAProcessButNotAPowerCut() {
        Machine machine = new World(1).machine("a");
        VirtualHost first = machine.start();
        save(first.memory(), FILE, "witness");

        first.kill();
        assertThat(machine.start().memory().list(FOLDER)).containsExactly("log");
        machine.powerOff();
        assertThat(machine.start().memory().exists(FILE)).isFalse();
    }

    @Test
    void aFullDiskRefusesGrowthButNotOverwriting() {
        Machine machine = new World(1).machine("a");
        Disk disk = machine.start().disk();
        save(disk, FILE, "old");
        machine.disk().setFull(true);

        save(disk, FILE, "new");

        assertThatThrownBy(() -> save(disk, FILE, "longer")).hasCauseInstanceOf(DiskFullException.class);
        assertThat(read(machine)).isEqualTo("new");
    }
}
