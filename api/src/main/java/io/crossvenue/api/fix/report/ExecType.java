package io.crossvenue.api.fix.report;

/** Why an execution report was sent. */
enum ExecType {
    NEW('0'),
    CANCELLED('4'),
    REPLACED('5'),
    PENDING_CANCEL('6'),
    REJECTED('8'),
    SUSPENDED('9'),
    PENDING_NEW('A'),
    EXPIRED('C'),
    RESTATED('D'),
    PENDING_REPLACE('E'),
    TRADE('F'),
    STATUS('I');

    final char code;

    ExecType(char code) {
        this.code = code;
    }
}
