# A blocked caller rang while the contacts were unreadable

**Found by.** An independent tester of the SDK (a model).

**Symptom.** A blocked caller rang a phone whose profile had just been wiped, or whose `Storage` failed after `SetBlocked`.

**Cause.** A wiped record read as an empty book. After a read error the phone used its own last copy, which lacked the
changes of other writers.

**Fix.** Reading a record of a wiped profile gives `ErrProfileChanged`, and the phone ignores every caller while the book is
unreadable. A shared copy would not have covered other processes.

**Cost.** No call rings while the contacts cannot be read.

**Tests.** `TestBlockByAnotherStoreHoldsWhileTheBookIsUnreadable` in `contacts`, and `TestWipedRecordIsNotReportedAsMissing`
in `client`.
