package collection

// QueryRemaining queries all members of t that have not answered, once. It serves an operation that needs
// more votes than a quorum. A read must suspend c from then on.
func (c *Call) QueryRemaining(t *Tally) {
	c.endBackoff()
	c.setTarget(t)
	switch {
	case !c.policy.isDelegated:
		c.queryMembers(t.listUnanswered(), t.Voted())
	case !c.delegate.isQueued && t.listUnanswered() != 0:
		c.collector.enqueueRead(c)
	}
}
