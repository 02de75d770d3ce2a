//! The program that the kernel runs for each frame. It copies the frame into its processor's lane.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;

use super::assembler::Operation::{Add, And, Or, ShiftLeft, ShiftRight, Subtract};
use super::assembler::Register::{self, R0, R1, R2, R3, R4, R5};
use super::assembler::Size::{U16, U32, U64};
use super::assembler::Test::{AtLeast, Below, Equal, Unequal};
use super::assembler::{Assembler, Atomic, Field, Jump};
use super::bpf::{self, Direction};
use super::pool::{Control, Lane, NO_BLOCK, Pool, SENT, SHELF_BYTES, Slot, stack_at};
use crate::feed::LINE_BYTES;
use crate::memory::BLOCK_BYTES;

/// The fields of the kernel's `__sk_buff`.
mod frame {
    use super::{Field, U32, U64};

    pub const LEN: Field = Field(U32, 0);
    pub const KIND: Field = Field(U32, 4);
    pub const HAS_TAG: Field = Field(U32, 20);
    pub const TAG: Field = Field(U32, 24);
    pub const TAG_KIND: Field = Field(U32, 28);
    pub const STAMP: Field = Field(U64, 152);
}

const FREE: Field = Field(U64, offset_of!(Control, free) as isize);
const TAI_AHEAD: Field = Field(U64, offset_of!(Control, tai_ahead_ns) as isize);
const ENDS_FRAMES_UNTIL: Field = Field(U64, offset_of!(Control, ends_frames_until) as isize);
const IS_FULL: Field = Field(U32, offset_of!(Control, is_full) as isize);
const LANE_FRAMES: Field = Field(U64, offset_of!(Lane, frames) as isize);
const LANE_DROPS: Field = Field(U64, offset_of!(Lane, drops) as isize);
const LANE_BLOCKS: Field = Field(U64, offset_of!(Lane, blocks) as isize);
const LANE_DATA: Field = Field(U64, offset_of!(Lane, data) as isize);
const LANE_SLOT: Field = Field(U64, offset_of!(Lane, slot) as isize);
const LANE_SHELF_END: Field = Field(U64, offset_of!(Lane, shelf_end) as isize);
const LANE_KEY: Field = Field(U32, offset_of!(Lane, key) as isize);
const SLOT_TIME: Field = Field(U64, offset_of!(Slot, time) as isize);
const SLOT_WIRE_LEN: Field = Field(U32, offset_of!(Slot, wire_len) as isize);
const SLOT_LEN: Field = Field(U32, offset_of!(Slot, len) as isize);

// The kernel's helpers. It writes the first two into the program, so they cost no call.
const MAP_LOOKUP_ELEM: i32 = 1;
const GET_SMP_PROCESSOR_ID: i32 = 8;
const SKB_LOAD_BYTES: i32 = 26;
const KTIME_GET_TAI_NS: i32 = 208;

/// The verdicts that leave a frame to the next program, and that end it.
const TCX_NEXT: usize = usize::MAX;
const TCX_DROP: usize = 2;
const MAC_ADDRESSES_BYTES: isize = 12;
const TAG_BYTES: usize = 4;
/// Beside a frame, an empty shelf must have room for a tag, its slot and the next.
const SPARE_BYTES: usize = LINE_BYTES;
const MOST_FRAME_BYTES: usize = BLOCK_BYTES - SPARE_BYTES;
/// A try fails only if another processor changes the stack within its few instructions.
const TRIES_FOR_A_BLOCK: usize = 16;

// Calls spare these four registers.
const FRAME: Register = Register::R6;
const LANE: Register = Register::R7;
const LEN: Register = Register::R8;
const TIME: Register = Register::R9;

/// The kernel runs neither direction's program within the other, so a lane has one writer at a time.
pub fn load(pool: &Pool, direction: Direction) -> io::Result<OwnedFd> {
    let code = &mut Assembler::default();
    // The kernel hands a copy of this machine's own broadcasts back to it.
    code.set(FRAME, R1).load(R1, FRAME, frame::KIND);
    let own_copy = code.jump_if(R1, Equal, usize::from(libc::PACKET_LOOPBACK));
    // The verifier does not know that no frame is empty.
    let empty = code.load(LEN, FRAME, frame::LEN).jump_if(LEN, Below, 1);
    let fits = code.jump_if(LEN, Below, MOST_FRAME_BYTES);
    code.set(LEN, MOST_FRAME_BYTES).land([fits]);
    find_lane(code, pool);
    stamp(code, pool, direction);

    code.set_to_element(R1, &pool.control.map, 0).load(R1, R1, IS_FULL);
    let is_full = code.jump_if(R1, Unequal, 0);
    code.load(R1, LANE, LANE_DATA).compute(R1, Add, LEN);
    code.compute(R1, Add, TAG_BYTES + size_of::<Slot>()).load(R2, LANE, LANE_SLOT);
    let has_room = code.jump_if(R1, Below, R2);
    let dropped = find_shelf(code, pool, is_full);
    let no_last_segment = chain_shelf(code, pool);
    let no_next_segment = claim_shelf(code, pool);
    let no_segment = describe(code.land([has_room]), pool, direction);
    copy(code);
    code.load(R1, LANE, LANE_FRAMES).compute(R1, Add, 1);
    // An exchange waits for the copy to reach memory. x86 keeps stores in order without that.
    match cfg!(target_arch = "x86_64") {
        true => code.store(LANE, LANE_FRAMES, R1),
        false => code.atomic(Atomic::Exchange, LANE, LANE_FRAMES, R1),
    };
    code.land([dropped]);
    if direction == Direction::Received {
        end_if_unwanted(code, pool);
    }
    code.land(
        [[own_copy, empty], no_last_segment, no_next_segment, no_segment].into_iter().flatten(),
    );
    code.set(R0, TCX_NEXT).exit();
    bpf::load(&code.instructions)
}

/// Sets `LANE`.
fn find_lane(code: &mut Assembler, pool: &Pool) {
    code.call(GET_SMP_PROCESSOR_ID).compute(R0, And, pool.lane_count.next_power_of_two() - 1);
    code.compute(R0, ShiftLeft, size_of::<Lane>().ilog2() as usize);
    code.set_to_element(LANE, &pool.control.map, size_of::<Control>()).compute(LANE, Add, R0);
}

/// Sets `TIME`.
fn stamp(code: &mut Assembler, pool: &Pool, direction: Direction) {
    // The stamp of an outgoing frame says when it should leave.
    let by_kernel = (direction == Direction::Received)
        .then(|| code.load(TIME, FRAME, frame::STAMP).jump_if(TIME, Unequal, 0));
    code.call(KTIME_GET_TAI_NS).set_to_element(R1, &pool.control.map, 0).load(R1, R1, TAI_AHEAD);
    code.set(TIME, R0).compute(TIME, Subtract, R1).land(by_kernel);
}

/// Sets `R1` and `R2` to the place and size of the lane's next shelf, or else counts a drop and jumps.
fn find_shelf(code: &mut Assembler, pool: &Pool, is_full: Jump) -> Jump {
    let is_long = code.jump_if(LEN, AtLeast, SHELF_BYTES - SPARE_BYTES);
    code.load(R1, LANE, LANE_SHELF_END).set(R2, R1).compute(R2, And, BLOCK_BYTES - 1);
    let is_in_block = code.jump_if(R2, Unequal, 0);
    let dropped = take_block(code.land([is_long]), pool, is_full);
    code.compute(R1, ShiftLeft, BLOCK_BYTES.ilog2() as usize).land([is_in_block]);
    let is_short = code.set(R2, SHELF_BYTES).jump_if(LEN, Below, SHELF_BYTES - SPARE_BYTES);
    code.set(R2, BLOCK_BYTES).land([is_short]);
    dropped
}

/// Sets `R1` to a free block, or else counts a drop and jumps.
fn take_block(code: &mut Assembler, pool: &Pool, is_full: Jump) -> Jump {
    let (mut taken, mut none) = (Vec::new(), Vec::new());
    code.set_to_element(R5, &pool.control.map, 0).load(R0, R5, FREE);
    for _ in 0..TRIES_FOR_A_BLOCK {
        code.set(R1, R0).compute(R1, And, NO_BLOCK as usize);
        none.push(code.jump_if(R1, Equal, NO_BLOCK as usize));
        code.set(R3, R1).compute(R3, And, pool.block_count.next_power_of_two() - 1);
        code.set_to_element(R2, &pool.control.map, stack_at(pool.lane_count));
        code.compute(R3, ShiftLeft, 2).compute(R2, Add, R3).load(R2, R2, Field(U32, 0));
        code.set(R3, R0).compute(R3, ShiftRight, 32).compute(R3, Add, 1).compute(R3, ShiftLeft, 32);
        code.compute(R3, Or, R2).set(R4, R0).atomic(Atomic::CompareExchange, R5, FREE, R3);
        taken.push(code.jump_if(R0, Equal, R4));
    }
    code.land(none).set(R1, 1).store(R5, IS_FULL, R1);
    let dropped = count(code.land([is_full]), LANE_DROPS).jump();
    count(code.land(taken), LANE_BLOCKS);
    dropped
}

/// It spoils `R2`.
fn count(code: &mut Assembler, field: Field) -> &mut Assembler {
    code.load(R2, LANE, field).compute(R2, Add, 1).store(LANE, field, R2)
}

/// Makes the lane go on at place `R1`, on a shelf of `R2` bytes.
fn chain_shelf(code: &mut Assembler, pool: &Pool) -> [Jump; 2] {
    code.store(LANE, LANE_DATA, R1).compute(R1, Add, R2).store(LANE, LANE_SHELF_END, R1);
    let no_segment = find_slot(code, pool);
    code.load(R1, LANE, LANE_DATA).store(R3, SLOT_TIME, R1).set(R2, 0).store(R3, SLOT_LEN, R2);
    code.load(R2, LANE, LANE_SHELF_END).set(R4, R2).compute(R4, Subtract, R1);
    code.store(R3, SLOT_WIRE_LEN, R4);
    code.compute(R2, Subtract, size_of::<Slot>()).store(LANE, LANE_SLOT, R2);
    no_segment
}

/// Brings the shelf into this processor's cache by clearing it, which the kernel does to the room
/// for bytes that a frame lacks. Otherwise each frame would wait for memory by itself.
fn claim_shelf(code: &mut Assembler, pool: &Pool) -> [Jump; 2] {
    let no_segment = find_slot(code, pool);
    code.compute(R1, And, SHELF_BYTES.wrapping_neg()).set(R3, R0).compute(R3, Add, R1);
    code.set(R1, FRAME).set(R2, usize::MAX).set(R4, SHELF_BYTES).call(SKB_LOAD_BYTES);
    no_segment
}

/// Points `R0` at the segment of the lane's next slot, and `R3` at the slot, `R1` bytes further.
/// The jumps are only for the verifier.
fn find_slot(code: &mut Assembler, pool: &Pool) -> [Jump; 2] {
    code.load(R1, LANE, LANE_SLOT).compute(R1, ShiftRight, pool.segment_bytes.ilog2() as usize);
    code.store(LANE, LANE_KEY, R1).set(R2, LANE).compute(R2, Add, LANE_KEY.1 as usize);
    let no_array = code.set_to_map(R1, &pool.directory).call(MAP_LOOKUP_ELEM).jump_if(R0, Equal, 0);
    code.set(R1, R0).set_to_element(R2, &pool.control.map, offset_of!(Control, zero));
    let no_element = code.call(MAP_LOOKUP_ELEM).jump_if(R0, Equal, 0);
    code.load(R1, LANE, LANE_SLOT).compute(R1, And, pool.segment_bytes - size_of::<Slot>());
    code.set(R3, R0).compute(R3, Add, R1);
    [no_array, no_element]
}

/// Fills the frame's slot, and points `R0` at its room.
fn describe(code: &mut Assembler, pool: &Pool, direction: Direction) -> [Jump; 2] {
    let no_segment = find_slot(code, pool);
    code.load(R1, LANE, LANE_SLOT).compute(R1, Subtract, size_of::<Slot>());
    code.store(LANE, LANE_SLOT, R1).store(R3, SLOT_TIME, TIME);
    add_tag_bytes(code.load(R1, FRAME, frame::LEN), R1).store(R3, SLOT_WIRE_LEN, R1);
    let sent = if direction == Direction::Sent { SENT as usize } else { 0 };
    add_tag_bytes(code.set(R4, LEN), R4).set(R1, R4).compute(R1, Or, sent).store(R3, SLOT_LEN, R1);

    code.load(R1, LANE, LANE_DATA).compute(R4, Add, R1).compute(R4, Add, LINE_BYTES - 1);
    code.compute(R4, And, LINE_BYTES.wrapping_neg()).store(LANE, LANE_DATA, R4);
    code.compute(R1, And, pool.segment_bytes - LINE_BYTES).compute(R0, Add, R1);
    no_segment
}

/// The kernel would discard a frame for another host, at about the cost of this whole program.
fn end_if_unwanted(code: &mut Assembler, pool: &Pool) {
    code.load(R1, FRAME, frame::KIND);
    let is_ours = code.jump_if(R1, Unequal, usize::from(libc::PACKET_OTHERHOST));
    code.set_to_element(R1, &pool.control.map, 0).load(R1, R1, ENDS_FRAMES_UNTIL);
    let may_be_wanted = code.jump_if(TIME, AtLeast, R1);
    code.set(R0, TCX_DROP).exit().land([is_ours, may_be_wanted]);
}

/// Copies the frame to where `R0` points, and puts back the VLAN tag that the kernel took out.
fn copy(code: &mut Assembler) {
    const COPY: Register = LEN;

    code.set(R1, FRAME).set(R2, 0).set(R3, R0).set(R4, LEN).set(COPY, R0);
    let has_tag = code.load(R0, FRAME, frame::HAS_TAG).jump_if(R0, Unequal, 0);
    let is_done = code.call(SKB_LOAD_BYTES).jump();
    code.land([has_tag]).compute(R3, Add, TAG_BYTES).call(SKB_LOAD_BYTES);
    for at in (0..MAC_ADDRESSES_BYTES).step_by(4) {
        code.load(R1, COPY, Field(U32, at + TAG_BYTES as isize)).store(COPY, Field(U32, at), R1);
    }
    code.load(R1, FRAME, frame::TAG_KIND).store(COPY, Field(U16, MAC_ADDRESSES_BYTES), R1);
    code.load(R1, FRAME, frame::TAG).make_big_endian_u16(R1);
    code.store(COPY, Field(U16, MAC_ADDRESSES_BYTES + 2), R1).land([is_done]);
}

/// It spoils `R2`.
fn add_tag_bytes(code: &mut Assembler, to: Register) -> &mut Assembler {
    code.load(R2, FRAME, frame::HAS_TAG).compute(R2, ShiftLeft, TAG_BYTES.ilog2() as usize);
    code.compute(to, Add, R2)
}
