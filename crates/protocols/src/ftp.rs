//! FTP logins.

use seine_model::Service;
use serde::{Deserialize, Serialize};

use crate::finding::{Emit, Finding, MAX_USER_BYTES, cut_user};
use crate::lines::{Lines, after, is_one_of, split_word};
use crate::waiting::Waiting;

const VERBS: &str = "USER PASS ACCT CWD CDUP SMNT QUIT REIN PORT PASV TYPE STRU MODE RETR STOR \
    STOU APPE ALLO REST RNFR RNTO ABOR DELE RMD MKD PWD LIST NLST SITE SYST STAT HELP NOOP FEAT \
    OPTS AUTH ADAT PBSZ PROT CCC MIC CONF ENC EPRT EPSV LPRT LPSV LANG MDTM SIZE MLST MLSD HOST \
    CLNT MFMT XCUP XCWD XMKD XPWD XRMD";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ftp {
    commands: Lines,
    replies: Lines,
    lost: bool,
    greeted: bool,
    open_code: Option<u16>,
    user: Box<[u8]>,
    waiting: Waiting<Box<[u8]>>,
}

impl Ftp {
    pub fn data(&mut self, from_client: bool, mut bytes: &[u8], emit: Emit) {
        if from_client {
            let useful = |line: &[u8]| 5 + after(line, "USER ").map_or(0, |_| MAX_USER_BYTES + 1);
            while let Some(line) = self.commands.next(&mut bytes, useful) {
                self.command(&line);
            }
        } else {
            while let Some(line) = self.replies.next(&mut bytes, |_| 5) {
                self.reply(&line, emit);
            }
        }
    }

    fn command(&mut self, line: &[u8]) {
        let (verb, argument) = split_word(line);
        self.lost = self.lost && !is_one_of(verb, VERBS);
        if self.lost || line.is_empty() {
            return;
        }
        if is_one_of(verb, "USER") {
            self.user = cut_user(argument).into();
        }
        self.waiting.push(is_one_of(verb, "PASS").then(|| self.user.clone()));
    }

    fn reply(&mut self, line: &[u8], emit: Emit) {
        let Some(digits) = line.get(..3).filter(|code| code.iter().all(u8::is_ascii_digit)) else {
            return;
        };
        let code = digits.iter().fold(0, |code, digit| code * 10 + u16::from(digit - b'0'));
        match (line.get(3), self.open_code) {
            (Some(b'-'), None) => return self.open_code = Some(code),
            (Some(b' ') | None, open) if open.is_none_or(|open| open == code) => {}
            _ => return,
        }
        self.open_code = None;
        if code < 200 || (!std::mem::replace(&mut self.greeted, true) && code == 220) {
            return;
        }
        if let (Some(user), 230 | 530) = (self.waiting.pop(), code) {
            emit(Finding::login(Service::Ftp, code == 230, &user));
        }
    }

    pub fn gap(&mut self, from_client: bool) {
        self.waiting = Waiting::default();
        if from_client {
            (self.commands, self.lost) = (Lines::default(), true);
        } else {
            (self.replies, self.open_code) = (Lines::default(), None);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let lines = self.commands.memory_bytes() + self.replies.memory_bytes();
        lines + self.user.len() + self.waiting.memory_bytes(|user| user.len())
    }
}
