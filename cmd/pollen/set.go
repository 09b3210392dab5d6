package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

type setCommand struct {
	directoryFlags
	timeoutFlag
	jsonFlag

	Role        *string `help:"peer, or client to take no slots and hand over the current ones." enum:"peer,client" env:"-"`
	UploadLimit *uint32 `help:"Upload limit in bytes per second; 0 for the default." placeholder:"BYTES" env:"-"`
}

func (c *setCommand) Run(ctx context.Context) error {
	query := url.Values{}
	if c.Role != nil {
		query.Set("role", *c.Role)
	}
	if c.UploadLimit != nil {
		query.Set("upload_limit", fmt.Sprint(*c.UploadLimit))
	}
	if len(query) == 0 {
		return newUsageError(errors.New("expected --role or --upload-limit"))
	}
	var document json.RawMessage
	if err := requestDaemon(ctx, c.directoryFlags, c.timeoutFlag, peerRole, http.MethodPost, "/v1/settings?"+query.Encode(), &document); err != nil {
		return err
	}
	return reportSaved(func() error { return printDaemonStatus(c.jsonFlag, document) })
}
