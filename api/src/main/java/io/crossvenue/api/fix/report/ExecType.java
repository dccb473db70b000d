package io.crossvenue.api.fix.report;

/** Why an execution report was sent. */
public enum ExecType {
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
    TRADE_CORRECT('G'),
    TRADE_CANCEL('H'),
    STATUS('I');

    final char code;

    ExecType(char code) {
        this.code = code;
    }
}
