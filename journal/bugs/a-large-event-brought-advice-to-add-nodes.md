# An event that was too large brought advice to add nodes

**Cause.** Dead time with no known culprit got the advice for a shortage. The test of the fix found a second fault: a feeder that `event_too_large` had named was taken for one that delivers nothing, and so was blamed for any overload at the same time.

**Fix.** Dead time that such events account for says so. Any symptom with no culprit says that its cause is unknown.

**Test.** `TestAnEventThatIsTooLargeBringsNoAdviceToAddNodes`.
