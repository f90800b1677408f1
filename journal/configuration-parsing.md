# Configuration that was silently misread

## Problem

Three reports had one cause: a parser accepted input and dropped or changed a part of it.

| Input | Result |
|---|---|
| A hexadecimal key hash beside a PEM block in `blocked_keys_files` | Ignored as text between blocks; chains with the key got receipts |
| A second YAML document | Ignored |
| `zone: 010`, `zone: 1.10` | `8`, `1.1`, so two zones could become one |

The tests had only checked that invalid files fail and that valid ones load. None asked whether every part of an accepted
file had an effect. Reading the YAML library's decoder with that question found more cases:

| Input | Result |
|---|---|
| A mapping with one numeric key, such as `public_tls: {443: true, ...}` | The whole mapping is skipped, also in strict mode |
| `write_set_size: 3.9` | 3 |
| `zone: !east a` | `a` |
| Two `---` lines in a row | The parser drops the rest of the file, so counting the parsed documents would not have found the second one |
| A log key file with two keys | The first is used |

## YAML

| Option | Verdict |
|---|---|
| Refuse an unquoted number in a string field | Breaks `name: 2027` and `zone: 1`, which were read correctly |
| A custom decoder for each string type | Each new named string type would bring the fault back |
| Another YAML library | Its errors lack the field paths that `config check` prints, and it ignores `json` tags |
| Make every scalar token a string before parsing, and let the field's type interpret it | Chosen: one rule for values, keys and aliases |

Documents are counted on the tokens too. Integers keep `1_000_000` and `1e6`. A leading zero is refused, because YAML 1.1 and
1.2 disagree about it. The library gives a custom decoder no position, so the error for a bad integer or boolean has the line of the
first scalar with the same text.

## Blocked keys

| Option | Verdict |
|---|---|
| Refuse all text but comments | Safe, but refuses files with the subject lines that `openssl` writes |
| Block every 64 hexadecimal digits anywhere | A certificate's fingerprint would be taken for a key hash and block nothing, which is the same fault |
| Accept a line that is a hash, refuse a line that resembles or contains one, ignore the rest | Chosen |

A certificate's fingerprint alone on a line cannot be told from a key hash, and blocks nothing.
