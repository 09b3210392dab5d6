package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"pollen.example/pollen/internal/httpapi"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/supervisor"
)

// ringTimeout covers the probes of an operator action, which wait for members that are gone.
var ringTimeout = timeoutFlag{2 * time.Minute}

type ringCommand struct {
	Status  ringStatusCommand  `cmd:"" help:"List the groups and their health."`
	Page    ringPageCommand    `cmd:"" help:"Print the URL of the status page, with its token."`
	Recover ringRecoverCommand `cmd:"" help:"Order the recovery that a stalled group requests."`
	Reopen  ringReopenCommand  `cmd:"" help:"Restart a range that cannot be recovered, without its records."`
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

type rangeFlags struct {
	ringFlags

	Prefix keyspace.Prefix `arg:"" help:"The range as \"pollen ring status\" lists it, such as 01* or *."`
}

type ringRecoverCommand struct {
	rangeFlags

	Promises uint `env:"-" placeholder:"N" help:"Recover from N members in place of a majority. In a group of 64, N is at least 22, and more than N - 22 colluders can hide a write."`
}

func (c *ringRecoverCommand) Run(ctx context.Context) error {
	return c.runAction(ctx, fmt.Sprint("recover?promises=", c.Promises))
}

func (c *rangeFlags) runAction(ctx context.Context, action string) error {
	var ordered supervisor.Configuration
	path := "/v1/ranges/" + c.Prefix.String() + "/" + action
	if err := requestDaemon(ctx, c.directoryFlags, ringTimeout, supervisorRole, http.MethodPost, path, &ordered); err != nil {
		if _, isRefusal := errors.AsType[*httpapi.ProblemError](err); isRefusal {
			return &commandError{err, exitError, `check the range with "pollen ring status"; a group needs a minute or two to report a stall`}
		}
		return err
	}
	const text = "Ordered generation %d of range %s. Follow it with \"pollen ring status\".\n"
	return c.printResult(ordered, fmt.Sprintf(text, ordered.Generation, ordered.Prefix))
}

type ringReopenCommand struct {
	rangeFlags

	DiscardRecords bool `env:"-" help:"Confirm that each record of the range is lost until its owner writes it again."`
}

func (c *ringReopenCommand) Run(ctx context.Context) error {
	if !c.DiscardRecords {
		return newUsageError(fmt.Errorf("reopening range %s needs --discard-records", c.Prefix))
	}
	return c.runAction(ctx, "reopen")
}
