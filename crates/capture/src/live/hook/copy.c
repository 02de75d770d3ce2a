// Copies each frame that passes an interface into the ring that ring.rs reads, and lets it go on.
//
// copy.o is made from this file, so that a build needs no C compiler. After a change, run here:
//     clang -O2 -Wall -target bpfel -mcpu=v3 -c copy.c -o copy.o

// A test finds the source in the object, and so knows that the two agree.
asm(".section .source\n.incbin \"copy.c\"\n.text");

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned int u32;
typedef unsigned long long u64;

#define LINE_BYTES 64
#define SEGMENT_LINES (1 << 16)
#define MOST_FRAME_BYTES (128 << 10)
#define MAC_ADDRESSES_BYTES 12
#define VLAN_TAG_BYTES 4
#define TCX_NEXT -1
#define FRESH_NS 100000000

// The start of the kernel's `__sk_buff`.
struct frame {
    u32 len, unused[3], protocol, vlan_present, vlan_tci, vlan_proto, priority, arrived_by, interface;
    u32 tc_index;
    // Any program may leave a note here for the next.
    u32 note[5];
    u32 more_unused[21];
    u64 tstamp;
};

// A place in the ring counts lines in its high half and frames in its low half, so that one
// addition reserves both.
struct control {
    u64 head, drops, unused[6];
    // The reader writes the rest.
    u64 tail, tai_ahead_ns;
    u32 room_lines, room_frames, slot_count, segment_count, needs_barrier;
};

struct slot {
    u64 time;
    u32 wire_len;
    // Twice the bytes that were copied, plus one on every other lap. It is written last.
    u32 mark;
};

// A frame that starts in a segment ends in it too, so none is ever split.
struct segment {
    u8 bytes[SEGMENT_LINES * LINE_BYTES + MOST_FRAME_BYTES];
};

struct map {
    u32 type, key_size, value_size, max_entries, flags;
};
#define MAPPABLE_ARRAY(name, value) \
    __attribute__((section("maps"))) struct map name = {2, sizeof(u32), sizeof(value), 1, 1 << 10}

MAPPABLE_ARRAY(controls, struct control);
MAPPABLE_ARRAY(slots, struct slot);
MAPPABLE_ARRAY(segments, struct segment);

static void *(*map_lookup_elem)(struct map *, u32 *key) = (void *)1;
static long (*skb_load_bytes)(struct frame *, u32 from, void *to, u32 len) = (void *)26;
static u64 (*ktime_get_tai_ns)(void) = (void *)208;

static inline void *element(struct map *map, u32 key) { return map_lookup_elem(map, &key); }

// Stamps a frame that the kernel has not, so that all captures of the interface have one stamp.
static inline __attribute__((always_inline)) u64 stamp(struct frame *frame, u64 now) {
    volatile u32 *note = frame->note;
    u32 high = note[0], low = note[1];
    u64 noted = (u64)high << 32 | low;
    if (note[2] == (~low ^ frame->interface) && now - noted < FRESH_NS)
        return noted;
    note[0] = now >> 32, note[1] = now, note[2] = ~now ^ frame->interface;
    return now;
}

// `time` is 0 if the kernel has not stamped the frame.
static inline __attribute__((always_inline)) int copy(struct frame *frame, u64 time) {
    volatile struct control *control = element(&controls, 0);
    if (!control)
        return TCX_NEXT;
    // Each processor may pass this test at once. The reader leaves room for a frame from each.
    u64 tail = control->tail;
    long long used = control->head - tail;
    if (used > 0 && (used >> 32 >= control->room_lines || (u32)used >= control->room_frames)) {
        __sync_fetch_and_add(&control->drops, 1);
        return TCX_NEXT;
    }
    time = time ?: stamp(frame, ktime_get_tai_ns() - control->tai_ahead_ns);

    u64 len = frame->len, tag_bytes = frame->vlan_present ? VLAN_TAG_BYTES : 0;
    if (len > MOST_FRAME_BYTES - VLAN_TAG_BYTES)
        len = MOST_FRAME_BYTES - VLAN_TAG_BYTES;
    u64 lines = (tag_bytes + len + LINE_BYTES - 1) / LINE_BYTES;
    u64 place = __sync_fetch_and_add(&control->head, lines << 32 | 1);
    u32 line = place >> 32, number = place;
    struct segment *segment = element(&segments, line / SEGMENT_LINES & (control->segment_count - 1));
    struct slot *slot = element(&slots, number & (control->slot_count - 1));
    if (!segment || !slot)
        return TCX_NEXT;

    u8 *to = segment->bytes + line % SEGMENT_LINES * LINE_BYTES;
    if (len > 0 && !tag_bytes) {
        skb_load_bytes(frame, 0, to, len);
    } else if (len > 0) {
        // The kernel took the outer tag out of the frame, so it is put back.
        skb_load_bytes(frame, 0, to + VLAN_TAG_BYTES, len);
        u32 *words = (u32 *)to;
        for (int word = 0; word < MAC_ADDRESSES_BYTES / 4; word++)
            words[word] = words[word + 1];
        words[MAC_ADDRESSES_BYTES / 4] = frame->vlan_proto | __builtin_bswap16(frame->vlan_tci) << 16;
    }
    slot->time = time;
    slot->wire_len = tag_bytes + frame->len;
    u32 mark = (tag_bytes + len) << 1 | !(number & control->slot_count);
    asm volatile("" ::: "memory");
    // An exchange waits for the copy to reach memory, which x86 has no need of.
    if (control->needs_barrier)
        __sync_lock_test_and_set(&slot->mark, mark);
    else
        slot->mark = mark;
    return TCX_NEXT;
}

__attribute__((section("classifier"))) int seine_received(struct frame *frame) {
    return copy(frame, frame->tstamp);
}

// The stamp of an outgoing frame says when it should leave.
__attribute__((section("classifier"))) int seine_sent(struct frame *frame) { return copy(frame, 0); }
