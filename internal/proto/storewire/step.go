package storewire

// StepBytes is the part of a read's reply for which either side waits at a time. So a time limit is on progress, and
// not on the whole reply, however slow the link is.
const StepBytes = 64 << 10
