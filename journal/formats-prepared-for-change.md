# Formats that can change

**Problem.** Three things blocked any change of stored state. They were found by reading.

| Obstacle | Effect |
|---|---|
| `SetRules` ran 0.5.0's migration at any raise | The next release would have recounted every row with unread records. |
| Only fixtures and replay records covered encodings | They miss a variant that no recorded run had, and do not say which type changed. |
| Three results were stored under a hash of the request's wire encoding | Any new field of a request, even an absent one, would have made its repeats new writes. |

**Migrations.** `set_rules` passes through each version and runs its migration under its own rules. Two branches of the inbox named
`Rules::CURRENT`, so their replay would have followed any later gate. They now name 0.5.0.

**Golden files.**

| Option | Result |
|---|---|
| A hand-written sample for each variant | Not built. The files have about 400 lines, and nothing would notice a missing sample. |
| `serde-reflection` | Not built. It identifies a type by its bare name, and seven enums are called `Command`. |
| A deserializer that supplies whatever a type requests | Chosen. It takes about 300 lines, and reaches private types and every variant. |

Bytes alone miss two exchanged fields of one type, so each line also has the layout. The price is that a renamed field needs an edit of its line.
The first version gave each `u32` a nonzero value, which `PackedRows` refused as a row count without rows. The samples do not reach bytes
that a module decodes later, so those payloads are listed by hand.

**Hashes.**

| Option | Result |
|---|---|
| Strip trailing absent fields | It changes the hashes that 0.5.0 stored for `reply_to: None`. |
| A second serializer that omits a marked type | It needs a wrapper of every serde method, and a plain `Option` would still compile. |
| Each write declares its content, by a pattern that names all fields | Chosen. A new field does not compile until it is declared, and an `AddedField` has no bytes while it is absent. |

`golden/write_identities.txt` has the stored hashes of 16 writes, accepted or refused and during a suspension. The handlers of 0.5.0 wrote it.
