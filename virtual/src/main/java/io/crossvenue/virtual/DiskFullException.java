package io.crossvenue.virtual;

import java.io.IOException;
import java.nio.file.Path;

/** The failure of a disk that was made full, so that a halt caused by it can be told from a bug. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    DiskFullException(Path path) {
        super(path + ": No space left on device");
    }
}
