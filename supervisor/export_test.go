package supervisor

var AddSummary = addSummary
