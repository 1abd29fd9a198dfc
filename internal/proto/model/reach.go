package model

// StoreUnreached is a family of gauges, by store. Each is 1 while that store does not answer a farm node's builder.
const StoreUnreached = "store_unreached"

// MemberUnreached is a family of gauges, by control node. Each is 1 while that member does not answer another.
const MemberUnreached = "member_unreached"

// StandingBy is a gauge that is 1 while a farm node offers no work only because it waits for a readout or for the stores.
const StandingBy = "standing_by"
