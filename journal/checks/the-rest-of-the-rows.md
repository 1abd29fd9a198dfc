# Tests of the last fixes, and the last check
