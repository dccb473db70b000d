# Sizes in hundredths of a contract

## The problem

Kalshi and Polymarket US fill orders in steps of 0.01 contracts, and an account cannot opt out. The router counted whole contracts in a `long`, so no honest adapter for
either could be written. A size is a plain `long` in some 200 files, and four releases have stored sizes in logs, snapshots, archives and first desks. The change had to alter no
answer, and the danger throughout was a factor of 100 that nothing notices.

## In memory

A size stays a `long`, and now counts hundredths. `Sizes` reads and writes it, and holds the arithmetic in which the unit matters. A price in ten-thousandths times a size in
hundredths is millionths of a dollar, so values are still exact.

A type of its own would have made the compiler find every use. It was not tried: Java 17 has no value types, so it would put an object into every level, fill and claim.
Instead a throwaway program on `javac`'s tree API followed sizes from a dozen fields through assignments, arguments and comparisons. It listed over 200 lines of main code
where a size was multiplied, printed, stored or compared with a plain number, and those were converted by hand. It converted the tests by itself, with about 750 insertions.
It made two kinds of mistake, both of which failed tests: it took a price for a size when both stood in one `List<Object>`, and it lost sizes that passed through generic code.

Test helpers still take whole contracts. A literal that meets a product type is written `60_00`.

Risk limits keep whole contracts, and give sizes through two methods. A limit may be as large as a `long`, and must read back as it was set.

The dialect and the simulated venue have their own `Quantities`, because they must share no code with the router that they check.

## On disk

| Option | Why not, or why |
|---|---|
| Rewrite each folder at its first start | An archive can be 35 GB, and a kill half way must be survived. |
| A new version of each record, read times 100 if old | An order's packed bytes are hashed to compare replicas, and lists of levels are carried as bytes. Each would have to be encoded again on every read of an old one. |
| **Go on storing contracts, with an escape for fractions** | Chosen. No stored byte changes its meaning, and nothing is rewritten. |

The first two were only reasoned about. In the binary formats a fraction is the two bytes `80 00`, a zero that the writer never produces, followed by its hundredths. In CBOR it is a decimal
fraction where a whole size is an integer, and the component is marked `@Hundredths`. A test fails if a stored component that is named like a size lacks the mark.
The test of the formats' exact bytes passed unchanged.

The archive's holdings were the exception. RocksDB adds to those counters without reading them, so one cannot carry an escape. Archive format 3 counts hundredths in a second row, and a read adds both.

A submit is recognised as a repeat by its terms, so it is across an upgrade too. A change to the desk is recognised by a fingerprint of its stored bytes, and the new `sizeStep`
lengthens those for venues and listings. That matters only to a repeat that crosses the upgrade within the 30 s for which a decision is good.

## Overflow

The fee of one contract is exact in units of 10^-14 dollars, and reaches 2.25 × 10^14 of them. The old formula multiplied the part below a millionth, up to 10^8, by the size, and a venue may report
10^10 contracts. In hundredths that product is 10^20, which a `long` does not hold. Whole contracts and the remaining hundredths are therefore multiplied apart.
`SizesTest` compares fees, values and averages with `BigDecimal`, at rates from −1 to 1 and sizes up to that bound.

A bust's share of a fee is worked out in floating point. It still divides contracts, since a product 100 times larger could round differently and replay an old log to another state.

## The step

A venue and a listing have a `sizeStep`. The planner, the worst-fill rule, the least fee and a settlement by hand use it. [Fractional venues](fractional-venues.md) tells how finer steps than 1 came to be allowed.

## Adapters

An adapter for 0.4.0 would read 500 hundredths as 500 contracts. Converting for it in the router would have left `Execution` and `ListingTerms` in two units, by which side held them.
So it must fail instead. `VenueAdapter.sizeStepHundredths` is abstract, and a jar that lacks it is refused when the configuration is read. That alone would let an author add the method and
forget the rest, so `VenueOrder.size` is renamed too, and the test kit's venue goes on counting whole contracts.

## How it was checked

- The simulator's records of venues and traders were compared byte for byte between the commit and its parent: `small`, 14 campaign seeds, a standing book of 8,000 orders, and `sick-venue`, `real-limits` and `price-run` at 100 orders a second. All were equal.
  In `chaos`, 15 lines differed in their times alone, by some microseconds. That was not traced.
- Against 0.4.0 they differ, because two fixes to routing came between. With those reverted, `small` and 13 campaign seeds equal 0.4.0's to the byte. The standing book still differed, first by 11 µs in the time of one report. That was not traced.
- One script of HTTP, FIX and command-line calls ran on real processes of the commit and of its parent. With ids and times masked, its 1,782 lines were the same, but for the order of two fills.
- A cluster that 0.4.0 had traded on was resumed by both. Their answers were the same to the byte, repeated submits were recognised, and the position limit counted the same holding.
