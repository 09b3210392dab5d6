/** The body of GET /v1/status. */
export interface PeerStatus {
  role: "peer" | "client";
  network_id: string;
  id: string;
  /** The owner of the records that the peer signs. */
  owner: string;
  reachability: "public" | "relayed" | "unknown";
  address?: string;
  registered: boolean;
  /** Why the peer is not registered. */
  registration_error?: string;
  route_count: number;
  slots: {
    prefix: string;
    generation: number;
    epoch: number;
    state: string;
    size: number;
    suspect_count: number;
    stalled: boolean;
  }[];
  storage: { record_count: number; byte_count: number; error?: string };
  upload: { limit: number; byte_count: number; datagram_count: number; bytes_by_message: Record<string, number> };
  /** The latencies of the lookups since the start, by outcome. Each bucket includes the ones before it. */
  lookups: Record<
    "ok" | "not_found" | "deleted" | "expired" | "unavailable" | "cancelled",
    { count: number; sum_seconds: number; buckets: { max_seconds: number; count: number }[] }
  >;
  handoff_count: number;
  recovery_count: number;
}
