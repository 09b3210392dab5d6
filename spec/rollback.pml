/*
 * Resets that lose records. A range is one store here, since the other models show that a group acts as one. It has two
 * numbers: new writes have era, and records are valid from min_era on. A rollback loads the backup and raises era, a
 * discard raises both, and its undoing merges the backup and lowers min_era. Any record that was ever saved can return at
 * any time, with a former member.
 *
 * The default is a plain name, with any clocks and a running client. ACCOUNT has a root key, a laptop, a phone and one
 * name. INBOX has two entries.
 *
 * Checked: nothing from before a reset outranks, drops or evades a write that was saved after it; the running client
 * returns no version that the range lacks; and discarded records are served only after the operator has undone the discard.
 */
#define HAS(set, index) (((set) >> (index)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MAX_RESETS 2
#define MAX_WRITES 3

byte era, min_era, reset_count, write_count;

inline begin_era() {
	reset_count++;
#ifndef WEAK_ROLLBACK_KEEPS_ERA
	era++
#endif
}

#if defined(ACCOUNT)
/* A control record is its generation and its devices. A name is a generation, a clock and the signer. */
#define LAPTOP 0
#define PHONE 1
#define MAX_CHANGES 2
#define FIRST_GENERATION (era * 8)
#define GENERATION(record) ((record) / 4)
#define LISTS(control, device) HAS(control, device)
#ifdef WEAK_DEVICE_KEEPS_GENERATION
#define WRITE_GENERATION GENERATION(control)
#else
#define WRITE_GENERATION MAX(GENERATION(control), FIRST_GENERATION)
#endif

byte control = 4 + (1 << LAPTOP), name, backup_control = 4 + (1 << LAPTOP), backup_name, change_count;
byte controls[MAX_CHANGES], names[MAX_WRITES];
/* These were saved since the latest reset. */
byte saved_name, revoked;

inline change_devices(devices) {
	control = (MAX(GENERATION(control), FIRST_GENERATION) + 1) * 4 + (devices);
	controls[change_count] = control;
	change_count++;
	revoked = 3 - control % 4;
#ifdef WEAK_CONTROL_COVERS_NAMES
	name = (GENERATION(name) / 8 < era -> 0 : name)
#endif
}

inline write(device) {
	if :: index = 0 :: index = 2 fi;
	index = WRITE_GENERATION * 4 + index + device;
	/* Only a write of the same era may supersede this one. */
	assert(index > name || write_count > 0 && saved_name != 0);
	if
	:: index > name -> name = index; saved_name = name; names[write_count] = name; write_count++
	:: else
	fi;
	index = 0
}

active proctype network() {
	byte index;
	do
	:: atomic { backup_control = control; backup_name = name }
	:: atomic { change_count < MAX_CHANGES -> if :: change_devices(3) :: change_devices(1) :: change_devices(2) fi }
	:: atomic { write_count < MAX_WRITES && LISTS(control, LAPTOP) -> write(LAPTOP) }
	:: atomic { write_count < MAX_WRITES && LISTS(control, PHONE) -> write(PHONE) }
	:: atomic { reset_count < MAX_RESETS -> begin_era(); control = backup_control; name = backup_name; saved_name = 0; revoked = 0 }
	:: atomic { select(index : 0 .. MAX_CHANGES - 1); control = MAX(control, controls[index]); index = 0 }
	:: atomic { select(index : 0 .. MAX_WRITES - 1); name = MAX(name, names[index]); index = 0 }
	:: atomic {
		assert(name >= backup_name && (saved_name == 0 || name == saved_name));
		assert(name == 0 || !HAS(revoked, name % 2) || GENERATION(name) <= GENERATION(control) && !LISTS(control, name % 2))
	}
	od
}

#elif defined(INBOX)
/* An entry is its generation, or 0. The control record is its floor, and drops the entries below that. */
#ifdef WEAK_FLOOR_IGNORES_ERA
#define FLOOR control
#else
#define FLOOR MAX(control, era * 16)
#endif
#ifdef WEAK_CARRY_ONLY_THE_FLOOR
#define IS_CARRIED(entry) (entry == FLOOR)
#else
#define IS_CARRIED(entry) (entry != 0 && entry <= FLOOR)
#endif
#define MAX_ROTATIONS 5

byte control = 1, backup_control = 1, rotation_count, controls[MAX_ROTATIONS], entries[2], backup_entries[2];
/* The entries that a listing must have. A lost rotation that returns may drop those of the backup. */
byte appended, saved, restored;

inline raise_floor(floor) {
	control = MAX(control, floor);
	for (entry : 0 .. 1) { entries[entry] = (entries[entry] < control -> 0 : entries[entry]) }
	entry = 0
}

active proctype network() {
	byte index, entry;
	do
	:: atomic { backup_control = control; backup_entries[0] = entries[0]; backup_entries[1] = entries[1] }
	:: atomic { appended < 2 -> entries[appended] = FLOOR + 2; saved = saved | 1 << appended; appended++ }
	:: atomic {
		rotation_count < MAX_ROTATIONS ->
		for (entry : 0 .. 1) { entries[entry] = (IS_CARRIED(entries[entry]) -> FLOOR + 1 : entries[entry]) }
		controls[rotation_count] = FLOOR + 1;
		raise_floor(controls[rotation_count]);
		rotation_count++
	}
	:: atomic {
		reset_count < MAX_RESETS -> begin_era();
		control = backup_control; entries[0] = backup_entries[0]; entries[1] = backup_entries[1];
		saved = 0; restored = (entries[0] != 0) + 2 * (entries[1] != 0)
	}
	:: atomic {
		select(index : 0 .. MAX_ROTATIONS - 1);
		restored = (controls[index] > control -> 0 : restored);
		raise_floor(controls[index]);
		index = 0
	}
	:: assert((!HAS(saved | restored, 0) || entries[0] != 0) && (!HAS(saved | restored, 1) || entries[1] != 0))
	od
}

#else
/* A version is its era, a clock and the number of its write. */
#define ERA(version) ((version) / 32)
#define NUMBER(version) ((version) % 4)
#ifdef WEAK_CACHE_SURVIVES_ROLLBACK
#define CANDIDATE MAX(stored, seen)
#else
#define CANDIDATE (seen_era == era -> MAX(stored, seen) : stored)
#endif

byte stored, backup, backup_min_era, versions[MAX_WRITES];
/* saved is the latest write since a reset has lost records. The writes up to discarded_count must not be served. */
byte saved, discarded_count;
/* The running client has returned seen, in seen_era. */
byte seen, seen_era;

active proctype network() {
	byte index;
	do
	:: atomic { backup = stored; backup_min_era = min_era }
	:: atomic {
		write_count < MAX_WRITES ->
		select(index : 1 .. 3);
		stored = MAX(era * 8 + index, stored / 4 + 1) * 4 + write_count + 1;
		versions[write_count] = stored; saved = stored; write_count++; index = 0
	}
	:: atomic {
		reset_count <= MAX_RESETS -> begin_era(); stored = backup; saved = 0;
#ifdef WEAK_ROLLBACK_LOWERS_MIN_ERA
		min_era = backup_min_era
#endif
	}
	:: atomic { reset_count <= MAX_RESETS -> reset_count++; era++; min_era = era; stored = 0; saved = 0; discarded_count = write_count }
	:: atomic {
		reset_count <= MAX_RESETS && backup_min_era < min_era ->
		begin_era(); min_era = backup_min_era; stored = MAX(stored, backup); discarded_count = 0
	}
	:: atomic { select(index : 0 .. MAX_WRITES - 1); stored = MAX(stored, versions[index]); index = 0 }
	:: atomic {
		if
		:: CANDIDATE >= seen && ERA(CANDIDATE) >= min_era ->
			seen = CANDIDATE; seen_era = era;
			assert(seen == stored && (saved == 0 || seen == saved) && (seen == 0 || NUMBER(seen) > discarded_count))
		:: else -> assert(saved == 0)
		fi
	}
	od
}
#endif
