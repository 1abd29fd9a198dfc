package model

// An event is disputed if stage one gives another answer when stage two runs it again. The node that finds this reports
// it in these families of metrics, labelled with the name of the builder that gave the first answer.
const (
	// DisputedEvents counts such events.
	DisputedEvents = "events_disputed"
	// LastDispute is a gauge of the Unix time, in seconds, of the last.
	LastDispute = "last_dispute_time"
)

// UnknownBuilder is the label for events that an earlier version of Kestrel parked, since it did not record the builder.
const UnknownBuilder = "unknown"

// RecheckedEvents counts the events that a farm node has judged again, to see whether their release repeats itself.
const RecheckedEvents = "events_rechecked"

// These families are about the rechecked events that got another answer. They are labelled with the release's short hash.
const (
	// UnrepeatableEvents counts them.
	UnrepeatableEvents = "events_unrepeatable"
	// LastUnrepeatable is a gauge of the Unix time, in seconds, of the last.
	LastUnrepeatable = "last_unrepeatable_time"
)
