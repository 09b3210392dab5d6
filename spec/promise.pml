/*
 * The three keys of one name during the handoff from e to e+1, with the checkpoint, pruning, joint and partial votes. Each
 * configuration has four members, one colluder and a quorum of three. Honest members 0 and 1 and the colluder continue;
 * member 2 leaves and member 3 joins. The colluder casts any vote and signs any root, so two honest members decide.
 *
 * A store is a set of the keys RECORD, PROMISE and FENCE. The record has at least the version of the promise, and a lower
 * one than the fence. A member of e can receive each until e+1 serves, so the record may be one that is never saved. With DROP, it
 * removes the promise from a store, and stands for it in a root.
 *
 * A client writes the key ITEM. Property: once that write is saved, no quorum of e or e+1 and no checkpoint of e+1 misses
 * it. A promise counts as found if the record is.
 *
 * With EXCLUSION, a second client writes the fence while the first writes the record, and each counts only members that
 * lack the other's key. Property: they do not both succeed. register.pml relies on these two properties.
 */
#define RECORD 1
#define PROMISE 2
#define FENCE 4
#ifndef ITEM
#define ITEM RECORD
#endif
#ifdef EXCLUSION
#define CLIENT_COUNT 2
#define KEYS (RECORD | FENCE)
#define get_item(client) (client == 0 -> RECORD : FENCE)
#define may_count(client) ((store[self] & get_item(1 - client)) == 0)
#else
#define CLIENT_COUNT 1
#define KEYS (RECORD | (ITEM == FENCE -> FENCE : PROMISE))
#define get_item(client) ITEM
#define may_count(client) true
#endif

#define OLD_MEMBERS 7
#define NEW_MEMBERS 11
#define count_members(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))
#define is_quorum(set) (count_members(set) >= 2)
#define has(set) (((set) >> self) & 1)
#define add(set) set = set | (1 << self)

/* expand returns the keys that a store or a root stands for. */
#define add_covered_promise(keys) ((keys) | ((keys) & RECORD) * PROMISE)
#if defined(WEAK_PROMISE_COVERS_RECORD)
#define expand(keys) (add_covered_promise(keys) | ((keys) & PROMISE) / PROMISE)
#elif defined(WEAK_RECORD_COVERS_FENCE)
#define expand(keys) (add_covered_promise(keys) | ((keys) & RECORD) * FENCE)
#elif defined(DROP)
#define expand(keys) add_covered_promise(keys)
#else
#define expand(keys) (keys)
#endif

/* A snapshot is the store at the freeze or at a later restart, less what the member has pruned. */
byte store[4], snapshot[3], joint_keys[2];
/* root is the one whose certificate the successor uses. */
byte root;
/* Sets of honest members. lacking holds those whose filter has lacked each key, and next_lacking those whose snapshot in e+1 lacks ITEM. */
byte frozen, restarted, signers, ready, frozen_next, next_lacking, lacking[FENCE + 1];
/* Votes of different kinds never add up, so each client counts one kind. */
#define ORDINARY 0
#define JOINT 1
#define NEXT 2
byte vote_kind[CLIENT_COUNT], voters[CLIENT_COUNT];
bool has_complete_vote[CLIENT_COUNT], is_saved[CLIENT_COUNT];
/* e+1 serves once e can no longer answer reads. In a recovery, that precedes every takeover. */
bool is_next_active;

#ifdef WEAK_PARTIAL_VOTES_SUFFICE
#define is_decisive(set, is_complete) is_quorum(set)
#else
#define is_decisive(set, is_complete) (is_quorum(set) && (is_complete))
#endif
#define lacks_item(member) ((add_covered_promise(store[member]) & ITEM) == 0)
#define LACKING_STORES (lacks_item(0) | lacks_item(1) << 1 | lacks_item(2) << 2 | lacks_item(3) << 3)

/* Adds the member to set if condition holds. Only a quorum of set matters. */
inline add_to_quorum(set, condition) {
	set = set | (condition) << self;
	set = (is_quorum(set) -> OLD_MEMBERS : set)
}

inline merge_keys(keys) {
	store[self] = store[self] | keys;
#ifdef DROP
	store[self] = store[self] & ~((store[self] & RECORD) * PROMISE)
#endif
}

/* A member stores no promise that its record has reached. */
inline acknowledge(client, is_complete) {
	merge_keys(get_item(client) & ~((store[self] & RECORD) * PROMISE));
	if
	:: may_count(client) && !is_saved[client] ->
		add(voters[client]); has_complete_vote[client] = has_complete_vote[client] || is_complete
	:: else
	fi;
	if
	:: is_decisive(voters[client], has_complete_vote[client]) ->
		is_saved[client] = true; voters[client] = 0; has_complete_vote[client] = false; vote_kind[client] = ORDINARY
	:: else
	fi
}

inline acknowledge_jointly(client) {
	vote_kind[client] == JOINT && has(frozen & NEW_MEMBERS & ~restarted & ~frozen_next);
	acknowledge(client, true);
#ifdef WEAK_JOINT_KEY_OF_ONE_ROLE
	joint_keys[self] = joint_keys[self] | get_item(client)
#else
	joint_keys[self] = KEYS
#endif
}

/* A filter or a signature only enables further steps, so a member gives each as soon as its snapshot allows. */
inline set_snapshot(keys) {
	snapshot[self] = keys;
#ifdef WEAK_PRUNE_EACH_KEY
	add_to_quorum(lacking[RECORD], (snapshot[self] & RECORD) == 0);
	add_to_quorum(lacking[PROMISE], (snapshot[self] & PROMISE) == 0);
#else
	add_to_quorum(lacking[RECORD], snapshot[self] == 0); lacking[PROMISE] = lacking[RECORD]; lacking[FENCE] = lacking[RECORD];
#endif
	add_to_quorum(signers, (snapshot[self] & ~expand(root)) == 0)
}

inline prune_key(key) {
	has(frozen) && is_quorum(lacking[key]);
	set_snapshot(snapshot[self] & ~key);
	if
	:: self == 2 && !has(restarted) -> store[self] = store[self] & ~key
	:: self < 2 && !has(restarted | ready) && !is_next_active && (joint_keys[self] & key) == 0 -> store[self] = store[self] & ~key
	:: else
	fi
}

inline run_key_steps(key) {
	if
	:: d_step { (KEYS & key) && has(OLD_MEMBERS) && !is_next_active; merge_keys(key) }
	:: d_step { prune_key(key) }
	fi
}

inline run_client_steps(client) {
	if
	:: d_step { vote_kind[client] == ORDINARY && has(OLD_MEMBERS & ~frozen); acknowledge(client, true) }
	:: d_step { acknowledge_jointly(client) }
	:: d_step { vote_kind[client] == NEXT && is_next_active && has(NEW_MEMBERS & ~frozen_next); acknowledge(client, has(ready)) }
	fi
}

inline choose_vote_kind(client) {
	if
	:: vote_kind[client] = ORDINARY
	:: vote_kind[client] = JOINT
	:: vote_kind[client] = NEXT
	fi
}

proctype run_member(byte self) {
end:	do
	:: run_key_steps(RECORD)
	:: run_key_steps(PROMISE)
	:: run_key_steps(FENCE)
	:: run_client_steps(0)
#ifdef EXCLUSION
	:: run_client_steps(1)
#endif
	:: d_step { has(OLD_MEMBERS & ~frozen); add(frozen); set_snapshot(store[self]) }
	:: d_step { has(frozen & 1); add(restarted); set_snapshot(store[self]); joint_keys[self] = 0 }
	:: d_step { has(NEW_MEMBERS) && is_quorum(signers); merge_keys(root & ~expand(store[self])); add(ready) }
	:: d_step { is_quorum(signers); is_next_active = true }
#ifdef EXCLUSION
	:: assert(!is_saved[0] || !is_saved[1])
#else
	:: d_step { has(ready & ~frozen_next); add(frozen_next); next_lacking = next_lacking | lacks_item(self) << self }
	:: d_step {
		is_saved[0];
		assert(is_next_active || !is_quorum(OLD_MEMBERS & LACKING_STORES));
		assert(!is_next_active || !is_decisive(NEW_MEMBERS & LACKING_STORES, ready & LACKING_STORES));
		assert(!is_quorum(next_lacking))
	}
#endif
	od
}

init {
	atomic {
		select(root : 0 .. 7); root = root & KEYS;
		choose_vote_kind(0); choose_vote_kind(CLIENT_COUNT - 1);
		run run_member(0); run run_member(1); run run_member(2); run run_member(3)
	}
}
