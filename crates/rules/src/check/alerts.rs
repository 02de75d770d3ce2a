//! The `alert` statement: its subject, its sentence and its evidence.

use super::statements::Body;
use crate::diagnostics::{Checked, Error, Span};
use crate::graph::{Action, Typed};
use crate::sentence::{SUMMARY, Sentence};
use crate::syntax::ast::{self, Expr, Name};
use crate::table::Kind;
use crate::types::Type;

const MAX_EVIDENCE: usize = 16;

impl Body<'_> {
    /// The subject is claimed before the evidence is read, so that a campaign which stays over
    /// its threshold costs one look-up an event, and sends nothing further.
    pub fn alert(
        &mut self,
        span: Span,
        subject: &[Expr],
        saying: Option<&ast::Sentence>,
        evidence: &[(Name, Expr)],
    ) -> Checked<()> {
        if let Some((name, _)) = saying.and(evidence.iter().find(|(name, _)| name.text == SUMMARY))
        {
            return Err(Error::new(name.span, format!("`saying` already gives the `{SUMMARY}`")));
        }
        let subject = self.tuple(subject, span)?;
        if let Some(ty) =
            [Type::Flow, Type::Digest, Type::Samples].iter().find(|ty| subject.ty.holds(ty))
        {
            return Err(Error::new(span, format!("a subject cannot hold `{ty}`"))
                .help("use addresses, prefixes, numbers and text"));
        }
        let first = self.claim(("fired", Kind::Fired), &subject, self.settings.window_ns(), span);
        self.given(first, true, |body| {
            let evidence = body.evidence(evidence)?;
            let sentence = saying.map(|saying| body.sentence(saying)).transpose()?;
            let listed_ends = body.listed_ends();
            body.effect(Action::Raise { subject, sentence, evidence, listed_ends }, &[], span);
            Ok(())
        })
    }

    fn evidence(&mut self, evidence: &[(Name, Expr)]) -> Checked<Vec<(String, Typed)>> {
        let mut checked = Vec::new();
        for (index, (Name { text, span }, expr)) in evidence.iter().enumerate() {
            if let Some((first, _)) = evidence[..index].iter().find(|first| first.0.text == *text) {
                return Err(Error::twice("the evidence", text, first.span, *span));
            }
            if index == MAX_EVIDENCE {
                return Err(Error::new(
                    *span,
                    format!("evidence has at most {MAX_EVIDENCE} parts"),
                ));
            }
            checked.push((text.clone(), self.printable(expr)?));
        }
        Ok(checked)
    }

    fn sentence(&mut self, sentence: &ast::Sentence) -> Checked<Sentence> {
        match sentence {
            ast::Sentence::Phrases(phrases, end) => {
                let checked =
                    phrases.iter().map(|(text, value)| Ok((text.clone(), self.printable(value)?)));
                Ok(Sentence::Phrases(checked.collect::<Checked<_>>()?, end.clone()))
            }
            ast::Sentence::If(condition, choices) => {
                let condition = self.expect(condition, &Type::Bool)?[0];
                let choices = [self.sentence(&choices[0])?, self.sentence(&choices[1])?];
                Ok(Sentence::If(condition, Box::new(choices)))
            }
        }
    }

    fn printable(&mut self, expr: &Expr) -> Checked<Typed> {
        let value = self.value(expr)?;
        if value.ty.holds(&Type::Flow) {
            return Err(Error::new(expr.span, "a flow cannot be printed")
                .help("every alert already names its flow's addresses and ports"));
        }
        if value.ty.holds(&Type::Digest) {
            return Err(Error::new(expr.span, "a digest cannot be printed")
                .help("count the distinct ones in a set instead"));
        }
        Ok(value)
    }
}
