package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/supervisor"
)

// ringTimeout covers the probes of an operator action, which wait for members that are gone.
var ringTimeout = timeoutFlag{2 * time.Minute}

type ringCommand struct {
	Status  ringStatusCommand  `cmd:"" help:"List the groups and their health."`
	Page    ringPageCommand    `cmd:"" help:"Print the URL of the status page, with its token."`
	Recover ringRecoverCommand `cmd:"" help:"Order the recovery that a stalled group requests."`
	Reset   ringResetCommand   `cmd:"" help:"Move ranges to new groups, with the records of their members or of an archive. Needs the root key."`
	Reopen  ringReopenCommand  `cmd:"" hidden:"" passthrough:""`
}

type ringFlags struct {
	directoryFlags
	jsonFlag
}

type ringStatusCommand struct {
	ringFlags
}

func (c *ringStatusCommand) Run(ctx context.Context) error {
	var document json.RawMessage
	if err := requestDaemon(ctx, c.directoryFlags, ringTimeout, supervisorRole, http.MethodGet, "/v1/status", &document); err != nil {
		return err
	}
	return printDaemonStatus(c.jsonFlag, document)
}

type ringPageCommand struct {
	directoryFlags
}

func (c *ringPageCommand) Run() error {
	endpoint, err := c.findEndpoint(supervisorRole)
	if err == nil {
		_, err = fmt.Printf("%s/#token=%s\n", endpoint.URL, url.QueryEscape(endpoint.Token))
	}
	return err
}

type ringRecoverCommand struct {
	ringFlags

	Prefix   keyspace.Prefix `arg:"" help:"The range as \"pollen ring status\" lists it, such as 01* or *."`
	Promises uint            `env:"-" placeholder:"N" help:"Recover from N members in place of a majority. In a group of 64, N is at least 22, and more than N - 22 colluders can hide a write."`
}

func (c *ringRecoverCommand) Run(ctx context.Context) error {
	var ordered supervisor.Configuration
	path := fmt.Sprintf("/v1/ranges/%s/recover?promises=%d", c.Prefix, c.Promises)
	if err := requestDaemon(ctx, c.directoryFlags, ringTimeout, supervisorRole, http.MethodPost, path, &ordered); err != nil {
		if _, isRefusal := errors.AsType[*httpapi.ProblemError](err); isRefusal {
			return &commandError{err, exitError, `check the range with "pollen ring status"; a group needs a minute or two to report a stall`}
		}
		return err
	}
	const text = "Ordered generation %d of range %s. Follow it with \"pollen ring status\".\n"
	return c.printResult(ordered, fmt.Sprintf(text, ordered.Generation, ordered.Prefix))
}

// ringReopenCommand only names its replacement.
type ringReopenCommand struct {
	Arguments []string `arg:"" optional:""`
}

func (*ringReopenCommand) Run() error {
	return newUsageError(errors.New(`reopen was removed: run "pollen ring reset PREFIX --members-gone --discard-records"`))
}
