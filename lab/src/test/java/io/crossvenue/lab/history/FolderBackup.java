package io.crossvenue.lab.history;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** One folder of one router. */
record FolderBackup(Routers.Node node, Path folder, Map<Path, byte[]> files) {
    static FolderBackup of(Routers.Node node, Path folder) {
        Map<Path, byte[]> files = new LinkedHashMap<>();
        node.machine.disk().files().stream()
                .filter(file -> file.startsWith(folder))
                .forEach(file -> {
                    try (Disk.File stored = node.host.disk().open(file)) {
                        ByteBuffer bytes = ByteBuffer.allocate((int) stored.size());
                        stored.read(bytes, 0);
                        files.put(file, bytes.array());
                    }
                });
        return new FolderBackup(node, folder, files);
    }

    /** The router must be down. */
    void restoreAndStart() {
        Disk disk = node.machine.start().disk();
        disk.delete(folder);
        files.forEach((file, bytes) -> {
            try (Disk.File restored = disk.open(file)) {
                restored.write(ByteBuffer.wrap(bytes), 0);
            }
        });
        node.start();
    }
}
