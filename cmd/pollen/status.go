package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/supervisor"
)

type statusCommand struct {
	clientFlags

	DataDir string `help:"Data directory of a running peer or supervisor (default: this network's default peer, if it runs)." placeholder:"DIR" type:"path"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	var document json.RawMessage
	err := requestDaemon(ctx, directoryFlags{c.networkFlag, c.DataDir}, c.timeoutFlag, peerRole, http.MethodGet, "/v1/status", &document)
	if err != nil && c.DataDir == "" {
		return c.useClient(ctx, c.printNetworkStatus)
	}
	if err != nil {
		return err
	}
	return printDaemonStatus(c.jsonFlag, document)
}

func requestDaemon(ctx context.Context, location directoryFlags, timeout timeoutFlag, role, method, path string, target any) error {
	endpoint, err := location.findEndpoint(role)
	if err != nil {
		return err
	}
	return timeout.runWithProgress(ctx, func(ctx context.Context) error { return callAPI(ctx, endpoint, method, path, target) })
}

func (c *statusCommand) printNetworkStatus(ctx context.Context, client *pollen.Client) error {
	start := time.Now()
	pingErr := client.Ping(ctx)
	latency := time.Since(start)
	status, err := client.Status()
	if err != nil {
		return err
	}
	outcome := "unavailable"
	if pingErr == nil {
		outcome = "a quorum answered in " + latency.Round(100*time.Microsecond).String()
	}
	document := struct {
		pollen.Status

		Available bool `json:"available"`
	}{status, pingErr == nil}
	text := fmt.Sprintf("Network\t%s\nLookup\t%s\nRoutes\t%d\nDaemon\tnone; name one with --data-dir\n", status.NetworkID, outcome, status.RouteCount)
	return errors.Join(pingErr, c.printResult(document, alignColumns(text)))
}

func printDaemonStatus(output jsonFlag, document json.RawMessage) error {
	var peerStatus httpapi.PeerStatus
	if err := json.Unmarshal(document, &peerStatus); err != nil {
		return err
	}
	if peerStatus.Role != supervisorRole {
		return output.printResult(document, formatPeerStatus(peerStatus))
	}
	var status supervisor.Status
	if err := json.Unmarshal(document, &status); err != nil {
		return err
	}
	return output.printResult(document, formatSupervisorStatus(status))
}

func formatPeerStatus(status httpapi.PeerStatus) string {
	reachability := status.Reachability
	if status.Address.IsValid() {
		reachability += " at " + status.Address.String()
	}
	summary := fmt.Sprintf("Network\t%s\nPeer\t%s\nOwner\t%s\nReachability\t%s\nRegistered\t%t\nRoutes\t%d\n",
		status.NetworkID, status.ID, status.Owner, reachability, status.Registered, status.RouteCount)
	summary += fmt.Sprintf("Storage\t%d records, %d bytes\nUpload\t%d bytes in %d datagrams\nSlots\t%d\n",
		status.Storage.RecordCount, status.Storage.ByteCount, status.Upload.ByteCount, status.Upload.DatagramCount, len(status.Slots))
	summary += fmt.Sprintf("Role\t%s\nUpload limit\t%d bytes per second\n", status.Role, status.Upload.Limit)
	var rows []string
	for _, slot := range status.Slots {
		rows = append(rows, fmt.Sprintf("%s\t%d.%d\t%s\t%d\t%d\t%t", slot.Prefix, slot.Generation, slot.Epoch, slot.State, slot.Size, slot.SuspectCount, slot.Stalled))
	}
	if status.RegistrationError != "" {
		summary += "Registration error\t" + status.RegistrationError + "\n"
	}
	if status.Storage.Error != "" {
		summary += "Storage error\t" + status.Storage.Error + "\n"
	}
	return formatReport(summary, "PREFIX\tEPOCH\tSTATE\tMEMBERS\tSUSPECTS\tSTALLED", rows)
}

// formatReport aligns a summary and, if it has rows, a table.
func formatReport(summary, header string, rows []string) string {
	if len(rows) > 0 {
		summary += "\n" + header + "\n" + strings.Join(rows, "\n") + "\n"
	}
	return alignColumns(summary)
}

func alignColumns(text string) string {
	var aligned strings.Builder
	writer := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	fmt.Fprint(writer, text)
	_ = writer.Flush() // A strings.Builder never fails.
	return aligned.String()
}
