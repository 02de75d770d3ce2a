//! Writes eBPF instructions (RFC 9669). Arithmetic and comparisons are on 64 bits.

use std::os::fd::{AsRawFd, OwnedFd};

use aya_obj::generated::{BPF_PSEUDO_MAP_FD, BPF_PSEUDO_MAP_VALUE, bpf_insn};

/// A call takes its arguments in `R1` to `R5` and spoils them, and gives its result in `R0`.
#[derive(Clone, Copy)]
pub enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R5,
    R6,
    R7,
    R8,
    R9,
}

#[derive(Clone, Copy)]
pub enum Operation {
    Add = 0x00,
    Subtract = 0x10,
    Or = 0x40,
    And = 0x50,
    ShiftLeft = 0x60,
    ShiftRight = 0x70,
    Set = 0xb0,
}

#[derive(Clone, Copy)]
pub enum Test {
    Equal = 0x10,
    AtLeast = 0x30,
    Unequal = 0x50,
    Below = 0xa0,
}

#[derive(Clone, Copy)]
pub enum Size {
    U32 = 0x00,
    U16 = 0x08,
    U64 = 0x18,
}

#[derive(Clone, Copy)]
pub enum Atomic {
    Exchange = 0xe1,
    /// It stores only if the field equals `R0`, and leaves the field's earlier value there.
    CompareExchange = 0xf1,
}

/// Where a value lies from the address in a register.
#[derive(Clone, Copy)]
pub struct Field(pub Size, pub isize);

/// A register or a constant.
pub trait Operand {
    /// The bit that tells the two apart, the register and the constant.
    fn parts(self) -> (u8, u8, i32);
}

impl Operand for Register {
    fn parts(self) -> (u8, u8, i32) {
        (0x08, self as u8, 0)
    }
}

impl Operand for usize {
    fn parts(self) -> (u8, u8, i32) {
        // All ones is as good as -1.
        (0, 0, i32::try_from(self as isize).expect("a constant has 32 bits"))
    }
}

/// A jump forward, whose target is yet to be written.
#[must_use]
pub struct Jump(usize);

#[derive(Default)]
pub struct Assembler {
    pub instructions: Vec<bpf_insn>,
}

const LOAD_WIDE: u8 = 0x18;
const LOAD: u8 = 0x61;
const STORE: u8 = 0x63;
const ATOMIC: u8 = 0xc3;
const COMPUTE: u8 = 0x07;
const TO_BIG_ENDIAN: u8 = 0xdc;
const JUMP: u8 = 0x05;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;

impl Assembler {
    fn put(&mut self, code: u8, to: u8, from: u8, offset: isize, imm: i32) -> &mut Self {
        let (registers, off) = (bpf_insn::new_bitfield_1(to, from), offset as i16);
        let _bitfield_align_1 = [];
        self.instructions.push(bpf_insn {
            code,
            _bitfield_align_1,
            _bitfield_1: registers,
            off,
            imm,
        });
        self
    }

    pub fn compute(&mut self, to: Register, how: Operation, with: impl Operand) -> &mut Self {
        let (kind, from, constant) = with.parts();
        self.put(COMPUTE | how as u8 | kind, to as u8, from, 0, constant)
    }

    pub fn set(&mut self, to: Register, value: impl Operand) -> &mut Self {
        self.compute(to, Operation::Set, value)
    }

    pub fn make_big_endian_u16(&mut self, register: Register) -> &mut Self {
        self.put(TO_BIG_ENDIAN, register as u8, 0, 0, 16)
    }

    pub fn set_to_map(&mut self, to: Register, map: &OwnedFd) -> &mut Self {
        self.put(LOAD_WIDE, to as u8, BPF_PSEUDO_MAP_FD as u8, 0, map.as_raw_fd())
            .put(0, 0, 0, 0, 0)
    }

    /// Points a register so many bytes into an array's only element.
    pub fn set_to_element(&mut self, to: Register, map: &OwnedFd, at: usize) -> &mut Self {
        let kind = BPF_PSEUDO_MAP_VALUE as u8;
        self.put(LOAD_WIDE, to as u8, kind, 0, map.as_raw_fd()).put(0, 0, 0, 0, at as i32)
    }

    pub fn load(&mut self, to: Register, base: Register, Field(size, at): Field) -> &mut Self {
        self.put(LOAD | size as u8, to as u8, base as u8, at, 0)
    }

    pub fn store(&mut self, base: Register, Field(size, at): Field, from: Register) -> &mut Self {
        self.put(STORE | size as u8, base as u8, from as u8, at, 0)
    }

    pub fn atomic(
        &mut self,
        how: Atomic,
        base: Register,
        field: Field,
        with: Register,
    ) -> &mut Self {
        self.put(ATOMIC | field.0 as u8, base as u8, with as u8, field.1, how as i32)
    }

    pub fn call(&mut self, helper: i32) -> &mut Self {
        self.put(CALL, 0, 0, 0, helper)
    }

    pub fn exit(&mut self) -> &mut Self {
        self.put(EXIT, 0, 0, 0, 0)
    }

    pub fn jump_if(&mut self, left: Register, test: Test, right: impl Operand) -> Jump {
        let (kind, from, constant) = right.parts();
        Jump(self.put(JUMP | test as u8 | kind, left as u8, from, 0, constant).instructions.len())
    }

    pub fn jump(&mut self) -> Jump {
        Jump(self.put(JUMP, 0, 0, 0, 0).instructions.len())
    }

    /// Makes the next instruction their target.
    pub fn land(&mut self, jumps: impl IntoIterator<Item = Jump>) -> &mut Self {
        for Jump(after) in jumps {
            self.instructions[after - 1].off = (self.instructions.len() - after) as i16;
        }
        self
    }
}
