//! The few instructions of x86-64 that plans need.

#[derive(Clone, Copy, PartialEq)]
pub struct Reg(u8);

pub const RAX: Reg = Reg(0);
pub const RCX: Reg = Reg(1);
pub const RDX: Reg = Reg(2);
pub const RBX: Reg = Reg(3);
pub const RBP: Reg = Reg(5);
pub const RSI: Reg = Reg(6);
pub const RDI: Reg = Reg(7);
pub const R8: Reg = Reg(8);
pub const R13: Reg = Reg(13);
pub const R14: Reg = Reg(14);
pub const R15: Reg = Reg(15);

/// The memory at a distance from a register's address.
#[derive(Clone, Copy)]
pub struct Mem(pub Reg, pub usize);

impl Mem {
    pub fn plus(self, bytes: usize) -> Self {
        Self(self.0, self.1 + bytes)
    }
}

#[derive(Clone, Copy)]
pub enum Place {
    Reg(Reg),
    Mem(Mem),
}

impl From<Reg> for Place {
    fn from(reg: Reg) -> Self {
        Self::Reg(reg)
    }
}

impl From<Mem> for Place {
    fn from(mem: Mem) -> Self {
        Self::Mem(mem)
    }
}

/// Their numbers are those of the encoding.
#[derive(Clone, Copy)]
pub enum Arithmetic {
    Add = 0,
    Or = 1,
    SubWithBorrow = 3,
    And = 4,
    Sub = 5,
    Xor = 6,
    Cmp = 7,
}

#[derive(Clone, Copy)]
pub struct Condition(u8);

impl Condition {
    pub const OVERFLOW: Self = Self(0);
    pub const BELOW: Self = Self(2);
    pub const EQUAL: Self = Self(4);
    pub const ABOVE: Self = Self(7);
    pub const LESS: Self = Self(12);
    pub const GREATER: Self = Self(15);
}

impl std::ops::Not for Condition {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Clone, Copy)]
pub struct Label(usize);

#[derive(Default)]
pub struct Assembler {
    bytes: Vec<u8>,
    labels: Vec<Option<usize>>,
    /// Each with its end.
    jumps: Vec<(usize, Label)>,
    calls: Vec<(usize, usize)>,
}

/// It runs at any address. Each call goes by way of a jump at its end, which reaches any function.
pub struct Code {
    pub bytes: Vec<u8>,
    /// The end of each, and the address of its function.
    calls: Vec<(usize, usize)>,
}

impl Code {
    /// Copies it to where it will run. Calls then go straight to the functions that are near enough.
    pub fn place(&self, place: &mut [u8]) {
        place.copy_from_slice(&self.bytes);
        for &(end, function) in &self.calls {
            let from = place.as_ptr().addr() + end;
            if let Ok(distance) = i32::try_from(function.wrapping_sub(from) as isize) {
                aim(&mut place[..end], distance);
            }
        }
    }
}

/// Sets the distance of the jump or call that ends these bytes.
fn aim(bytes: &mut [u8], distance: i32) {
    bytes.last_chunk_mut().into_iter().for_each(|last| *last = distance.to_le_bytes());
}

const WIDE: bool = true;
const NARROW: bool = false;

/// An instruction works on 64 bits, unless its name says otherwise.
impl Assembler {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(mut self) -> Code {
        let mut calls = std::mem::take(&mut self.calls);
        calls.sort_unstable_by_key(|&(_, function)| function);
        for of_one in calls.chunk_by(|a, b| a.1 == b.1) {
            let far_jump = self.label();
            self.bind(far_jump);
            self.load_number(RAX, of_one[0].1 as u64);
            self.emit(NARROW, &[0xff], Reg(4), RAX);
            self.jumps.extend(of_one.iter().map(|&(end, _)| (end, far_jump)));
        }
        for (end, Label(label)) in self.jumps {
            let distance = self.labels[label].expect("each label is bound") as i32 - end as i32;
            aim(&mut self.bytes[..end], distance);
        }
        Code { bytes: self.bytes, calls }
    }

    pub fn label(&mut self) -> Label {
        self.labels.push(None);
        Label(self.labels.len() - 1)
    }

    pub fn bind(&mut self, Label(label): Label) {
        self.labels[label] = Some(self.bytes.len());
    }

    fn prefix(&mut self, is_wide: bool, Reg(reg): Reg, Reg(base): Reg) {
        let bits = u8::from(is_wide) << 3 | reg >> 3 << 2 | base >> 3;
        self.bytes.extend((bits != 0).then_some(0x40 | bits));
    }

    /// Some opcodes take `reg` as a part of themselves.
    fn emit(&mut self, is_wide: bool, opcode: &[u8], reg: Reg, place: impl Into<Place>) {
        let place = place.into();
        let (Place::Reg(base) | Place::Mem(Mem(base, _))) = place;
        self.prefix(is_wide, reg, base);
        self.bytes.extend(opcode);
        let both = (reg.0 & 7) << 3 | base.0 & 7;
        match place {
            Place::Reg(_) => self.bytes.push(0xc0 | both),
            Place::Mem(Mem(_, distance @ ..0x80)) => {
                self.bytes.extend([0x40 | both, distance as u8])
            }
            Place::Mem(Mem(_, distance)) => {
                self.bytes.push(0x80 | both);
                self.bytes.extend(i32::try_from(distance).expect("it is near").to_le_bytes());
            }
        }
    }

    pub fn load(&mut self, to: Reg, from: impl Into<Place>) {
        self.emit(WIDE, &[0x8b], to, from);
    }

    pub fn load_32(&mut self, to: Reg, from: Mem) {
        self.emit(NARROW, &[0x8b], to, from);
    }

    /// It leaves the flags as they are.
    pub fn load_number(&mut self, to: Reg, number: u64) {
        let is_wide = number > u32::MAX.into();
        self.prefix(is_wide, RAX, to);
        self.bytes.push(0xb8 | to.0 & 7);
        self.bytes.extend(&number.to_le_bytes()[..if is_wide { 8 } else { 4 }]);
    }

    pub fn load_address(&mut self, to: Reg, of: Mem) {
        self.emit(WIDE, &[0x8d], to, of);
    }

    pub fn load_if(&mut self, Condition(condition): Condition, to: Reg, from: Mem) {
        self.emit(WIDE, &[0x0f, 0x40 | condition], to, from);
    }

    /// Makes `RAX` 1 or 0.
    pub fn load_truth(&mut self, Condition(condition): Condition) {
        self.emit(NARROW, &[0x0f, 0x90 | condition], RAX, RAX);
        self.emit(NARROW, &[0x0f, 0xb6], RAX, RAX);
    }

    pub fn store(&mut self, to: Mem, from: Reg) {
        self.emit(WIDE, &[0x89], from, to);
    }

    pub fn store_32(&mut self, to: Mem, from: Reg) {
        self.emit(NARROW, &[0x89], from, to);
    }

    pub fn store_number_32(&mut self, to: Mem, number: u32) {
        self.emit(NARROW, &[0xc7], Reg(0), to);
        self.bytes.extend(number.to_le_bytes());
    }

    /// Each is of 16 bytes.
    pub fn store_zeros(&mut self, places: impl IntoIterator<Item = Mem>) {
        let vector = Reg(0);
        self.emit(NARROW, &[0x0f, 0x57], vector, vector);
        places.into_iter().for_each(|to| self.emit(NARROW, &[0x0f, 0x11], vector, to));
    }

    pub fn apply(&mut self, how: Arithmetic, to: Reg, from: impl Into<Place>) {
        self.emit(WIDE, &[(how as u8) << 3 | 3], to, from);
    }

    /// To the low byte of `RAX`.
    pub fn apply_8(&mut self, how: Arithmetic, from: Mem) {
        self.emit(NARROW, &[(how as u8) << 3 | 2], RAX, from);
    }

    /// A long number takes `RDX`.
    pub fn apply_number(&mut self, how: Arithmetic, to: impl Into<Place>, number: i64) {
        if let Ok(number) = i8::try_from(number) {
            self.emit(WIDE, &[0x83], Reg(how as u8), to);
            self.bytes.extend(number.to_le_bytes());
        } else if let Ok(number) = i32::try_from(number) {
            self.emit(WIDE, &[0x81], Reg(how as u8), to);
            self.bytes.extend(number.to_le_bytes());
        } else {
            self.load_number(RDX, number as u64);
            self.emit(WIDE, &[(how as u8) << 3 | 1], RDX, to);
        }
    }

    pub fn multiply(&mut self, to: Reg, by: Mem) {
        self.emit(WIDE, &[0x0f, 0xaf], to, by);
    }

    /// Divides `RAX`, which has a sign. The remainder is in `RDX`.
    pub fn divide(&mut self, by: Mem) {
        self.bytes.extend([0x48, 0x99]);
        self.emit(WIDE, &[0xf7], Reg(7), by);
    }

    pub fn count_ones(&mut self, reg: Reg) {
        self.bytes.push(0xf3);
        self.emit(WIDE, &[0x0f, 0xb8], reg, reg);
    }

    pub fn shift_right(&mut self, reg: Reg, bits: u8) {
        self.emit(WIDE, &[0xc1], Reg(5), reg);
        self.bytes.push(bits);
    }

    pub fn swap_bytes_32(&mut self, reg: Reg) {
        self.prefix(NARROW, RAX, reg);
        self.bytes.extend([0x0f, 0xc8 | reg.0 & 7]);
    }

    /// Gives the condition that the bit is set.
    pub fn test_bit(&mut self, of: Mem, bit: usize) -> Condition {
        self.emit(NARROW, &[0xf6], Reg(0), of.plus(bit / 8));
        self.bytes.push(1 << (bit % 8));
        !Condition::EQUAL
    }

    pub fn set_bit(&mut self, of: Mem, bit: usize) {
        self.emit(NARROW, &[0x80], Reg(Arithmetic::Or as u8), of.plus(bit / 8));
        self.bytes.push(1 << (bit % 8));
    }

    pub fn jump(&mut self, to: Label) {
        self.bytes.extend([0xe9, 0, 0, 0, 0]);
        self.jumps.push((self.bytes.len(), to));
    }

    pub fn jump_if(&mut self, Condition(condition): Condition, to: Label) {
        self.bytes.extend([0x0f, 0x80 | condition, 0, 0, 0, 0]);
        self.jumps.push((self.bytes.len(), to));
    }

    pub fn call(&mut self, function: *const ()) {
        self.bytes.extend([0xe8, 0, 0, 0, 0]);
        self.calls.push((self.bytes.len(), function.expose_provenance()));
    }

    pub fn push(&mut self, reg: Reg) {
        self.prefix(NARROW, RAX, reg);
        self.bytes.push(0x50 | reg.0 & 7);
    }

    pub fn pop(&mut self, reg: Reg) {
        self.prefix(NARROW, RAX, reg);
        self.bytes.push(0x58 | reg.0 & 7);
    }

    pub fn leave(&mut self) {
        self.bytes.push(0xc3);
    }
}
