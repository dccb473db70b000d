package io.crossvenue.lab.scenario;

/** A scenario's {@code readers}: how often traders read the first page of their open orders, and a merged book. */
public record Readers(double listsPerSec, double booksPerSec) {
    public Readers {
        Bounds.within("listsPerSec", listsPerSec, 0, OrderFlow.PER_SEC_MAX);
        Bounds.within("booksPerSec", booksPerSec, 0, OrderFlow.PER_SEC_MAX);
    }

    public double perSec() {
        return listsPerSec + booksPerSec;
    }
}
