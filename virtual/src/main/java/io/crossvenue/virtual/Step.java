package io.crossvenue.virtual;

/** A point inside a process at which a fault can strike. */
public enum Step {
    /** Before a task begins. */
    TASK,
    /** Before gathered bytes leave for another machine. */
    SEND,
    /** After some of a write's bytes, possibly none, have reached the file. */
    WRITE,
    /** Before a file or folder is synced. */
    SYNC,
    /** Before a file is created, cut, renamed or deleted. */
    RESHAPE
}
