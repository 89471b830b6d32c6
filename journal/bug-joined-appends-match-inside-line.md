# A successor missed the line `1` after the line `11`

Found by an independent test of the fixes of live bases (model-labelled). [The joined appends](bug-successor-inherits-one-tail.md) had `11` twice instead.

Cause: a tail counted as written if its bytes were anywhere in the longest prefix.

Fix: text must match whole lines.

Test: `test/regression/files/joined-appends-match-inside-line` and `TestInheritedTailIsNotFoundInsideAnotherLine`.

Cost: none.
